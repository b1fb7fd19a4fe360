# N621: a shortage gives up pixels that could have had a copy

**State.** Open.

**Found by.** A model that read the code and the journal of 0.5.0.

**How it showed.** With raw lanes on slow disks, acknowledged pixels use 0.46 to 0.90 of the disks over 20 seeds. Five are under
the test's 0.7. Earlier code gave 0.54 to 0.88, with three under it, so the test had passed by its seed.

**Cause.** The worst seed made third copies of 7 of 49 batches. Also, no first copy is kept while no partner has room.

**Fix.** None was tried.

**Test.** `tests/edge/test_slow_disks.py`, `test_slow_disks_keep_what_they_write_for_raw_lanes_whatever_the_seed` is expected to
fail.

**Cost.** None.
