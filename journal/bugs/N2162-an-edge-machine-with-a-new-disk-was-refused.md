# N2162: an edge machine with a new disk was refused

**State.** Fixed before any release had it.

**Found by.** A model that read the fix of N2009, and had not written it.

**How it showed.** Both edge nodes of a running experiment share one disk, and the store is on another machine. Once that disk has been replaced, `up` refuses to start them, so no frame can be saved.

**Cause.** `up` refuses only to begin an experiment on one disk. But it asked only the edge nodes' own folders whether the experiment had begun.

**Fix.** Before it refuses, `up` also asks the hutch's other folders on its machine, and then the store nodes.

**Test.** `deploy/edge_disks::an_edge_machine_with_a_new_disk_rejoins_only_an_experiment_that_has_begun`.

**Rank.** 2

**Second fix.** `up` now asks every node of the hutch, and its refusal says to start the other machines first. So it exits only where an
edge node with an empty disk could not have learnt its experiment either. Waiting instead would hide the refusal from whoever starts a new
cluster's edge machine first. The shipped service tries again every 2 s.
