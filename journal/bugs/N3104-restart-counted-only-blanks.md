# N3104: after a restart beside a full disk, only blanks counted

**State.** Fixed.

**Found by.** A model that tested release 0.7.0 on real processes.

**How it showed.** The hit rate was 0.6%, and the truth 10.8%.

**Cause.** A new leader counted first copies without a hit as they were, and left out those with one when their rows could not be saved twice.

**Fix.** All batches of frames count only through rows that were saved twice.

**Test.** `test_blanks_with_one_copy_count_no_sooner_than_hits`. The case `restart_beside_a_full_disk_counts_only_blanks` gives 9.2% (0.7 to 61.2).

**Cost.** Such a takeover saves the rows of blanks again too.

**What is left.** That case had 196 frames included and 184 on two nodes. A new leader still accepts batches of rows on one report, hits and blanks alike, since they may have been published.
