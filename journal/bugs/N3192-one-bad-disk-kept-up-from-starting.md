# N3192: one dead or hanging edge disk kept `up` from starting any node

**State.** Fixed.

**Found by.** A model that tested 0.7.0 from outside, on its unchanged programs.

**How it showed.** `up` ended in a traceback, or hung without a word, so its machine gave no results and no steering.

**Cause.** The estimate of the machine's rate and the check for two copies on one disk used each edge folder on the main thread.
Every node also read its neighbours' folders at its start, so a disk that hangs on reads would have stopped them all.

**Fix.** All of these go through `net/hanging_disks.py`, which asks each folder on a thread and leaves out those that fail or are
silent for 3 s. A node still waits for its own folder, and a hutch of one machine draws no new experiment beside a silent one.

**Test.** `deploy/edge_disks::a_bad_edge_disk_does_not_keep_up_from_starting_the_nodes`. The cases
`dead_edge_disk_keeps_up_from_starting` and `hanging_edge_disk_keeps_up_from_starting` failed before, and pass unchanged.

**Cost.** Beside a hanging disk, `up` and each node start up to 3 s later.
