# N3321: `find_best` measured its first position within the upset

**State.** Fixed.

**Found by.** A model that tested the clients on real processes.

**How it showed.** The jet dipped for 2.5 s after each move. The first position was read for 1 s, gave 12% in place of
40%, and lost to one with 25%.

**Cause.** A trigger without a comparison ignored the move's wait. And a stay of 1 s is too short to be judged against.

**Fix.** Such a trigger counts for `least_s` after the wait. `find_best` watches its first position for as long as an
undecided one, so that their means hold the same share of upset.

**What is left.** A reading's figures are means over its whole epoch, so they include the upset.

**Test.** `tests/api/test_scans_and_pv.py`, `test_a_reading_without_a_comparison_outlasts_the_wait_of_its_move` and
`test_the_first_position_of_a_search_is_watched_for_as_long_as_a_close_call`. In the tester's script the second position
is called worse, and the knob ends at the first.

**Cost.** `find_best` takes about 13 s longer by default. Each reading without a comparison takes the wait longer.
