# N3992: senders and workers of 0.7.0 no longer started in a new experiment

**State.** Fixed before any release had it.

**Rank.** 3

**Found by.** A model that tested the fixes of N709 and N712 on real processes, and had not written them.

**How it showed.** A new experiment had gone to stored format 4 by itself. A sender of 0.7.0 on the same machine ended at its next start, and no frame was saved.

**Cause.** Every program of 0.7.0 reads the lists of members in the nodes' folders on its machine, and refuses a later format.

**Fix.** The list keeps format 3, and notes signatures in a field of its own, which 0.7.0 ignores.

**Test.** `control/upgrades::only_an_experiment_that_began_with_signatures_requires_them_unasked`, and the finder's case.

**Cost.** A node of 0.7.0 is no longer refused in such an experiment, except a store node in front of an existing etcd. It checks no signature, and gives none.
