# N203: a dead disk was vouched for from the page cache

- **Found by** a model that tested the core on real processes, with a device that failed every request.
- **How it showed:** Nothing was repaired, and `single_copy_batches` was 0 everywhere. After 60 s, 792 of 7,634 acknowledged frames were on one sound disk.
- **Cause:** Only a disk that hung counted as failed. And the scrub read cached files from memory, so it saw neither a dead disk nor rot.
- **Fix:** After 10 s of errors other than a full disk, a node's holdings say that it has failed. Repair, trimming and retiring then count no copy there. Readers and the archive still take what it can
  give, since it may be the last copy. The scrub drops each chunk from the page cache before it reads it, unless the disk has already failed.
- **Test:** `tests/storage/test_failed_disk.py`, and the finder's case.
- **Cost:** The scrub's share of the time is now always spent on the disk. `Holdings` has a new field.
