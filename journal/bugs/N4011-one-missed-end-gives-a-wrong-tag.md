# N4011: one missed end puts a JUNGFRAU's frame in a single shot's run, with the wrong tag

**State.** Open.

**Rank.** 2

**Found by.** A model that tested the fix of N3824 on real processes.

**How it showed.** One of three machines missed exactly one end, since its receivers restarted. Later came a single
shot, and within 50 ms an acquisition of two. That machine's light frame was saved in the single shot's run as a dark
hit, in 4 of 4 tries. With 14 shots, or a gap of 0.3 s, all was right.

**Cause.** By reading: the missed end and the single shot's end cancel, so the machine's count equals that of the single
shot. `has_missed_ends` finds no earlier claim that shows the count to be low.

**Fix.** None has been built. The claims look like those of a sound machine, so doubting them all would cost sound
acquisitions their tags. A machine could instead distrust its count whenever a port's stream has reconnected.

**Test.** `tests/adapters/test_jungfrau_shared_runs.py`,
`test_a_machine_that_has_missed_one_end_gives_no_wrong_tag_after_a_single_shot`, an expected failure.
