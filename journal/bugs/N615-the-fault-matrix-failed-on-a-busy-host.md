# N615: The fault matrix failed on a busy host

**State.** Open.

**Found by.** A model that gathered the known bugs by reading.

**How it showed.** At 10 kHz and 60% hits, 6 to 15% of sent frames went unsaved, and unacknowledged.

**Cause.** Not proved. Twelve of those faults passed once on a quiet machine.

**Fix.** None. The whole matrix has not been run again.

**Test.** None but `python -m benchmarks.faults.fault_matrix`.

**Cost.** None.
