# N3864: hits that a verdict waited for starved while a lane was behind

**State.** Fixed. It was in no release.

**Rank.** 2

**Found by.** A model that read the code, after a drill of three failures on eight cores had twice given no verdict on the yield.

**How it showed.** In virtual time, a worker on a lane's machine indexed one urgent hit a second for up to 20 s.

**Cause.** The fix of [N3114](N3114-workers-take-cores-while-lanes-lose-frames.md) gave urgent hits 0.15 s of processor time, and renewed that once none had waited for 0.5 s. At one hit a second, some always waited. So later epochs got nothing.

**Fix.** Urgent hits get a fortieth of a core in each worker, and can save up 0.15 s.

**Test.** `test_hits_that_a_verdict_waits_for_keep_a_share_of_a_core_however_many_came_before`.

**Cost.** Each worker takes up to that share from a lane that is behind.
