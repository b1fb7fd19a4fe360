# N1015: a standby that was cut off with the store wasted settled frames

**State.** Fixed.

**Found by.** A model that tested the core.

**How it showed.** The machine with the SQLite store and the standby agent was unplugged for 12 s. All frames of that time went to a transition.

**Cause.** The standby took the lease, asked its rival once in vain, and later committed its own blind transition.

**Fix.** An agent with rivals begins no tenure until it reaches the counter or another machine. If it had to wait, it then asks what its rivals saw.

**Test.** `tests/control/test_store_outages.py`, `test_a_standby_that_is_cut_off_with_the_store_wastes_no_settled_frames`, seen failing without the
fix. The case passes on real processes.

**Cost.** One more round trip at a takeover.
