# N3883: a wait for a core skewed a disk's time

**State.** Fixed.

**Rank.** 4

**Found by.** The test suite, on a crowded machine.

**How it showed.** A sleep of 50 ms counted as 39 ms of a device's time.

**Cause.** Read from the code. A thread that lost its core between reading the clock and reading its own waits had that wait in only one of them.

**Fix.** It reads its waits before and after the clock, and again if they differ.

**Test.** `net/scheduling::losing_the_core_between_two_readings_is_no_time_of_the_device`.

**Cost.** Two more reads of `/proc` for each timed call to a disk, which were not timed.
