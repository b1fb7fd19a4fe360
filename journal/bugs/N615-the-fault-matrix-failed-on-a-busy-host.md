# N615: The fault matrix failed on a busy host

**State.** Open.

**Found by.** A model that gathered the known bugs by reading.

**How it showed.** At 10 kHz and 60% hits, 6 to 15% of sent frames went unsaved, and unacknowledged.

**Cause.** Not proved. Twelve of those faults passed once on a quiet machine.

**Fix.** None. The matrix has not been run again: it needs up to 50 GB, and six cores did not hold 10 kHz even without a fault.

An attempt to reproduce it on four cores failed. `--roles ledger --kinds kill --rate 1000 --workers 1 --store sqlite --seed 1
--drain-s 20` lost no frame, neither alone nor beside eight busy loops. Both runs missed the 2 s for fresh results, with 8 s, and
the second did not finish indexing.

In the test's model, a window of 5 s in place of 1 s lost no frame in 8 s, against 4.2%. That only puts off the loss, since the
lane stays short of processor time, so it is no fix.

Workers now give way to such a lane, also [in a long overload](N3865-backfill-took-cores-from-a-lane-after-20-s.md). Counting first [costs pixels](N3861-counting-first-cost-pixels.md).

**Test.** `test_every_frame_is_saved_while_the_cores_wait_for_their_host` in `tests/edge/test_short_machines.py` is expected to
fail. It models only the supposed cause. The real case is `python -m benchmarks.faults.fault_matrix`.

**Cost.** None.
