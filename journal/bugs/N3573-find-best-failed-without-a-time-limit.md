# N3573: `find_best` failed without a time limit

**State.** Fixed.

**Found by.** A model that tested the fix of N3321 on real processes.

**How it showed.** With `most_s=math.inf`, the first trigger failed with "timestamp out of range for platform time_t".

**Cause.** Since N3321 the first position is watched for the whole of `most_s`.

**Fix.** Without a limit, it is watched for as long as by default. A finite `most_s` is still spent in full.

**Test.** `api/scans_and_pv::a_search_without_a_time_limit_leaves_its_first_position`.

**Cost.** None.

**Rank.** 3
