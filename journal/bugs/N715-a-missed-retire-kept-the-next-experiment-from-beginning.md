# N715: a missed `retire` kept the next experiment from beginning

**State.** Fixed.

**Found by.** A model that fixed N224.

**How it shows.** An edge machine missed a `retire`, and ran `experiment new` on its old file. The next experiment waited for the retired node for ever.

**Cause.** The first edge node waited for every edge node of its own file. The agents retired such a node again only if no edge node's file listed it.

**Fix.** After 3 s, the first edge node asks the others which edge nodes their files list, and does without any that only its own does.
The agents retire a silent node that was retired before, if any edge node's file lacks it. One that all their files list is still waited for.
A deleted experiment leaves its list of members behind.

**Test.** `test_an_experiment_begins_though_an_edge_nodes_file_lists_it_too` in `tests/members/test_different_files.py`, which was an expected failure, and the next. On real processes, with old files on the agent's and the first edge node's machines, the next experiment began and counted.

**Cost and limits.** A retired node that is written back into only some files, and is down at the start, needs `cluster add`. An experiment that 0.5.0 deleted left no list.
