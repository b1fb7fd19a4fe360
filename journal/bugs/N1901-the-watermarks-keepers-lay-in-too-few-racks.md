# N1901: The watermark's keepers lay in too few racks

**State.** Fixed.

**Found by.** The model that found N1900, by reading. Another showed it in virtual time.

**How it showed.** The store and one rack came back with old disks. Meanwhile a second rack of three was silent, or one node of the only
other rack. The store opened at once, without its later commands and epochs.

**Cause.** The nodes that answer show that a store is old by the watermark that they keep. The three keepers were one node and two of the
next rack, so those that answered could all be without it. A node that had failed once also stayed at the back of the line for good.

**Fix.** Keepers are taken from each failure domain in turn, so that two lie outside any one. With two domains that takes four. A node that
answers the probe for dispensable domains gets its place back.

What is left is N716: if every node that knew better is rolled back or silent, nothing tells that from a plain restart without a dead node.
That is so where the rolled-back rack has two or more edge nodes, and the only one outside it is silent.

**Test.** `control/rolled_back_machine::the_third_rack_shows_that_the_store_is_old` and
`one_node_of_the_second_rack_shows_that_the_store_is_old`.

**Cost.** With four or more edge nodes in two domains, a fourth syncs each watermark. A commit still waits only for the first two. Not measured.

**Rank.** 1
