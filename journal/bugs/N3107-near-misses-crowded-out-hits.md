# N3107: near misses crowded out hits on a narrow network

**State.** Fixed.

**Found by.** A model that tested release 0.7.0 on real processes.

**How it showed.** 40% of the hits got no second copy, though they needed a fifth of the network.

**Cause.** A node's word on room for near misses looked only at its disk.

**Fix.** It also says no while more second copies wait for a narrow network than that carries in half a second. This takes back part of N2101.

Allowing 2 s of owed copies failed: near misses kept the network full of new batches, which go first, and the old ones never moved.

**Test.** `test_near_misses_give_way_to_hits_on_a_narrow_network`. In the case `near_misses_crowd_out_hits_on_a_narrow_network`, all 782 hits are acknowledged, and 3,919 near misses too.

**Cost.** Near misses are not kept during such a backlog.
