# N3175: a delay on a bin's edge fell into the bin below

**State.** Fixed.

**Found by.** A model that tested 0.7.0 on real processes.

**How it showed.** `--bins 0:1:10` pooled 0.3 ps with 0.2.

**Cause.** `linspace` misses decimals by a bit, and so does float32. The comparison was exact.

**Fix.** Edges are worked out in decimals. A number that is the same reading as an edge lies on it.

**Test.** `test_a_delay_on_an_edge_lies_in_the_bin_that_begins_there`. The case `merge_pools_two_delays_in_one_bin` passes: ten files of ten crystals.

**Cost.** None.
