# N3512: a long outage of saving ended the steady epoch

**State.** Fixed.

**Found by.** A model that tested the fix of N3101 on real processes.

**How it showed.** No edge node ran for 200 s, and nothing moved. The steady epoch stopped after 116 s, and 3,328 frames that were saved later lay in `leap` transitions.

**Cause.** The agent remembers 4,096 rises of the counter, and dropped the oldest. Those around the newest saved frame are the ones that tell the counter's excess.

**Fix.** Those rises are no longer kept ([N626](N626-counter-that-reads-high.md)). The steady epoch waits, and takes the frames when one of them arrives. It waits for a minute, and without a limit for frames that a gateway still holds.

**Test.** `test_frames_that_are_saved_after_a_long_outage_of_saving_keep_their_epoch` in `tests/control/test_high_counter.py`.

**Cost.** A sender of your own that keeps frames for over a minute must say so in `Series.unsaved_from`, or they go to a transition.
