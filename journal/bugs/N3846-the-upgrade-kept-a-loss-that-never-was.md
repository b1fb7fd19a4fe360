# N3846: the upgrade kept a loss that never was

**State.** Fixed.

**Rank.** 3

**Found by.** A model that upgraded a real cluster from 0.7.0 under beam, with faults.

**How it showed.** The first screen said that 3,097 frames were not saved, and none was missing.

**Cause.** Release 0.7.0 counted late frames as lost, and only the process that had stored a figure revised it. Its
outages have no span, and got one only from a gap at their time. Here there was no gap.

**Fix.** An outage that tells of lost frames and has no span gets one from its times, and is then followed like any
other. A clock that is off cannot hide a loss, since a gap outside every span becomes an outage of its own.

**Test.** `tests/api/test_losses.py`, `test_frames_that_release_0_7_0_took_for_lost_are_counted_again`.

**Cost.** None. An outage whose epochs have left the control store keeps the figure of 0.7.0.
