# A stop dropped a draining backlog

**Found by.** A model that had not written the code, in the outside tests of 0.3.0.

**How it showed.** 190 images were lost, and the log said that all was saved.

**Cause.** A stall emptied the socket, which reset the offset, and a slow drain looked punctual from there.

**Fix.** The receiver judges its socket with the same `Lateness` as the book, which forgets nothing at a stall.

**Test.** `tests/adapters/test_dectris_lateness.py`.

**Cost.** A stop in the first second of a series takes up to a second longer.
