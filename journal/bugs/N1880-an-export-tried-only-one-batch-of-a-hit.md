# N1880: An export tried only one batch of a hit

**State.** Fixed.

**Found by.** A model that ran N801's case again, on a busy machine.

**How it showed.** After damage to first copies, an export failed and lacked 1 of 521 acknowledged hits, which was sound on two nodes.

**Cause.** A block that its lane sends again lies in two batches. The export chose one by its id, and tried no other if its pixels could not
be read. That the chosen one was damaged in that run is inferred: its folders were not kept.

**Fix.** A hit whose batch gives no pixels is fetched from any other batch that has the very same row.

**Test.** `adapters/export_of_twins::a_hit_whose_batch_no_node_can_read_comes_from_the_batch_that_was_sent_again` fails without the fix.

**Cost.** An export keeps about 100 bytes for each record that is stored twice. Its speed was not measured.

**Rank.** 2
