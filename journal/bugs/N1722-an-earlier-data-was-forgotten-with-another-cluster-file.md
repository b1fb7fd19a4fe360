# N1722: An earlier `data` was forgotten with another cluster file

**State.** Fixed.

**Found by.** A model that tested the fix of N608.

**How it showed.** `cluster.toml` was a link, and was pointed at a revision with another `data`. `retire` copied nothing of the earlier
experiment, and called the nodes safe.

**Cause.** The fix of N608 noted each `data` under the cluster file's real path alone.

**Fix.** It is noted under each edge node's address too, which no two running clusters share.

**Test.** `members/earlier_experiments::an_earlier_data_is_known_under_another_file_or_other_addresses_but_not_to_another_cluster` fails
without the fix. The finder's case failed on real processes before the fix, and passes after it.

**Cost.** None. Another file with another `data` and none of the addresses is another cluster.

**Rank.** 1
