# N3865: after 20 s, backfill took its cores back from a lane that was losing frames

**State.** Fixed. Workers of release 0.7.0 never gave way.

**Rank.** 2

**Found by.** A model that ran the drill of three failures on eight cores.

**How it showed.** Long after the surge, at 4 to 8% hits, lanes lost a fifth of their frames while workers took 1.4 cores.

**Cause.** A worker that had given way for 20 s worked for every other tenth of a second, which was meant to halve its speed. But it filled all its slots each time. With hits that take 0.7 s it did 83% of its usual work.

**Fix.** It works for 2 s after every 20 s. In one run each on eight cores of a busy machine, the drill then saved 91.6% of the frames in place of 82.7%, and lost none after the surge. Nine of ten verdicts were on time, in place of six.
The case of [N3114](N3114-workers-take-cores-while-lanes-lose-frames.md) gave workers 0.17 cores, against its limit of 0.4.

**Test.** `test_a_worker_with_many_slots_for_slow_hits_does_a_small_share_of_its_work_in_a_long_overload`.

**Cost.** On a machine that is too small for good, backfill gets about a tenth of the time while the beam lasts. The demo on one busy core made no epoch final in 150 s, neither before nor after this fix.
