# A damaged steered file ended every edge node

**Found by.** A model that had not written the code, in the outside tests of 0.3.0.

**How it showed.** One flipped bit in a calibration or a mask did, and so did a mask that declared a huge shape.

**Cause.** Only the expected exceptions of numpy and zipfile were caught.

**Fix.** Files that differ from those in use are first read in a process of their own, which the kernel ends first if
memory runs out. Any exception in the node's own load fails the command too.

**Test.** `tests/edge/test_settings_of_capture.py`.

**Cost.** A change of files takes about half a second longer to load. The old epoch goes on meanwhile.
