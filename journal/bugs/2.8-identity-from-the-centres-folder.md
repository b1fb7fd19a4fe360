# 2.8: an emptied hutch took the archive's identity

**Found by.** A model that tested 0.3.0 on real processes and had not written the code.

**How it showed.** It began at run 1 under the old identity, and published the last beam time's hits.

**Cause.** A node took the identity of any folder on its machine, and a broker took it from the archive.

**Fix.** Only the hutch's folders count for another process, and only archive nodes ask the centre.

**Test.** `tests/deploy/test_joining.py`.

**Cost.** None.
