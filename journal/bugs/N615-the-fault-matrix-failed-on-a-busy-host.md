# N615: The fault matrix failed on a busy host

**State.** Open.

**Found by.** A model that gathered the known bugs by reading.

**How it showed.** At 10 kHz and 60% hits, 6 to 15% of sent frames went unsaved, and unacknowledged.

**Cause.** Not proved. Twelve of those faults passed once on a quiet machine.

**Fix.** None was tried. The matrix has not been run again: it needs up to 50 GB, and six cores did not hold 10 kHz even without a
fault.

**Test.** `test_every_frame_is_saved_while_the_cores_wait_for_their_host` in `tests/edge/test_short_machines.py` is expected to
fail. It models only the supposed cause. The real case is `python -m benchmarks.faults.fault_matrix`.

**Cost.** None.
