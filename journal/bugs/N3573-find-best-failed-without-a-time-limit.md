# N3573: `find_best` failed without a time limit

**State.** Fixed.

**Found by.** A model that tested the fix of N3321 on real processes.

**How it showed.** With `most_s=math.inf`, the first trigger failed with "timestamp out of range for platform time_t".

**Cause.** Since N3321 the first position is watched for the whole of `most_s`.

**Fix.** It is watched for as long as by default, or for `most_s` if that is less. At first a finite `most_s` was still spent in full, even an hour.

**Test.** `api/scans_and_pv::a_search_with_all_the_time_in_the_world_leaves_its_first_position`.

**Cost.** None.

**Rank.** 3
