# N2162: an edge machine with a new disk was refused

**State.** Fixed before any release had it.

**Found by.** A model that read the fix of N2009, and had not written it.

**How it showed.** Both edge nodes of a running experiment share one disk, and the store is on another machine. Once that disk has been replaced, `up` refuses to start them, so no frame can be saved.

**Cause.** `up` refuses only to begin an experiment on one disk. But it asked only the edge nodes' own folders whether the experiment had begun.

**Fix.** Before it refuses, `up` also asks the hutch's other folders on its machine, and then the store nodes.

**Test.** `deploy/edge_disks::an_edge_machine_with_a_new_disk_rejoins_only_an_experiment_that_has_begun`.

**What is left.** `up` still exits while no store node answers. The shipped service then tries again every 2 s.

**Rank.** 2
