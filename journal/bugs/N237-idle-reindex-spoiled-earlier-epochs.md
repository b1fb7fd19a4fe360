# A correction that changed nothing spoiled earlier epochs

**Found by.** A model that tested corrections on real processes.

**How it showed.** After a sideways move, `reindex --geometry` with only another `clen`, which a knob overrules, gave the moved panels to the epochs before the move.

**Cause.** With its `clen` dropped, the file was taken for the steered one, given again for earlier epochs.

**Fix.** It is rejected, and the message names `coffset`.

**Test.** `control/corrections::a_distance_that_a_knob_overrules_takes_no_epoch_from_before_a_sideways_move`.

**Cost.** None.

**The rest.** With `distance_mm` under `[detector]`, the loaded file's own `clen` is not stored, so such a file still passed for it. The edge nodes now tell it to the agent, in a new field of
`ReductionLoading`. The test is `control/corrections::a_distance_that_the_cluster_file_overrules_takes_no_epoch_from_before_a_sideways_move`, and the case passes on real processes.
