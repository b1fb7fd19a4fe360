# N3151: a dead or stalled machine shifted a run's numbers and tags

**State.** Fixed.

**Found by.** A model that tested 0.7.0 on real processes.

**How it showed.** Light and dark were swapped, and the first shot was neither captured nor missing.

**Cause.** After 0.25 s, frame 0 was the first of whoever had answered.

**Fix.** [One arbiter](../jungfrau-arbiter.md) replaces `turns.py`. Frames wait for a machine that may have the first frame. If it stays silent, the run leaves room for that frame, and its frames are untagged, with a warning.

**Test.** `tests/adapters/test_jungfrau_shared_runs.py` and `test_a_machine_that_is_dead_at_the_start_swaps_no_tags`. The case `dead_machine_swaps_the_tags` passes. The case `stalled_machine_drops_the_first_shot` passes.

**Cost.** The first acquisition after a machine's death can wait for 3 s, and later ones for 0.25 s. Clusters with several gateways and a pattern by frame number have the further tag `untagged`.

**Second fix.** If all receivers of a machine lost the first frame, the run still began a shot late, on one machine too. Now a run has tags only if its first frame is shown to be the first shot: `adapters/sls/phase.py`.
`test_a_first_frame_that_no_receiver_caught_shifts_no_tag` was an expected failure. It now runs with one to three machines and each way of numbering. That the lost frame is not listed is [N3741](N3741-a-dead-machines-last-frames-are-not-captured.md).

**Cost of the second fix.** A sound acquisition is untagged if it waits for its trigger, and its first number follows from nothing: the first of an experiment, or the first after the numbers were raised. Clusters with one JUNGFRAU gateway get the tag `untagged` too.
