# N3342: under a user's quota nothing was trimmed

**State.** Fixed for quotas of a few segments or more.

**Found by.** A model that tested the operator's tools on real processes.

**How it showed.** At a quota of 16 MB, with 1 GB free by `statvfs`, both nodes refused everything for good.

**Cause.** Trimming went only by the free space that the file system shows.

**Fix.** When a write is refused for lack of room while over 512 MiB seem free, the node trims to half of what it then held, until it has held more.

**Test.** `test_archived_pixels_are_trimmed_under_a_quota_that_the_file_system_does_not_show`. In the finder's script, saving goes on.

**Cost.** None.

**What is left.** If the log is one segment, no parity can make room (N3109): the same test with a quota of 4 MiB and usual segments is an expected failure. Nothing warns before a quota is first reached, and no room is kept for rows. `disk_gib` gives both.
