# 2.21: a flipped bit in etcd was served

**Found by.** A model that tested 0.3.0 on real processes and had not written the code.

**How it showed.** An epoch taken at 5 was published as 7.

**Cause.** etcd checks nothing that it reads from its database.

**Fix.** Each value has a mark and a checksum over key and value. A store node that finds a wrong one replaces its
member, or turns to another endpoint.

**Test.** `tests/control/test_etcd_harm.py`.

**Cost.** Format 2, with 16 bytes a value. Values of format 1 are unchecked until they are next written. A flip that
moves a key out of the prefix is not seen.
