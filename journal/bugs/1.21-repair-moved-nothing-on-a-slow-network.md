# Repair moved nothing on a slow network

**Found by.** A model that had not written the code, in the outside tests of 0.3.0.

**How it showed.** At 1 MB/s, four chunks of 8 MiB timed out and began again for ever.

**Cause.** A transfer had 5 s, whether or not it was moving. Draining and the archive's fetches had such limits too.

**Fix.** A transfer ends when its node stops answering questions, or after 120 s.

**Test.** `tests/storage/test_two_copies.py`.

**Cost.** A connection that dies silently, while others to the same node live, holds up its chunk for longer.
