# N126: `status` called every retired node safe to switch off

**Found by** a model that compared the journal with the code. The patch that 1.7 and 1.8 describe had been lost.

**How it showed.** After `retire --dead` or `--keep-disk` had said to keep the disk, `status` said "Retired, and safe to switch off".

**Cause.** `/nodes` gave only the stage. The test found a second way: adding such a node again forgot what was known of its disk. If it never answered, it was then
retired without a drain, and `retire` called it safe too.

**Fix.** A node's report has `keep_disk`, and `status` goes by it. A node that is added again keeps its marks until it answers.

**Test.** `tests/members/test_status_of_retired.py`.

**Cost.** One new field in `/nodes`.
