# N3108: near misses filled a smaller partner's disk

**State.** Fixed.

**Found by.** A model that tested release 0.7.0 on real processes.

**How it showed.** Once the partner was full, no hit was acknowledged.

**Cause.** A node looked only at its own disk.

**Fix.** Nodes tell each other whether half of their disk is taken, and a node heeds its partner. One of release 0.7.0 does not say, and is taken to have room.

**Test.** `test_near_misses_leave_the_second_half_of_the_partners_disk_to_hits`. In the case `near_misses_fill_the_partners_disk`, all 822 hits are acknowledged.

**Cost.** One more field in `Holdings`.
