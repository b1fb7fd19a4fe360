# N3160: the manual's source called unlit pulses lost frames

**State.** Fixed.

**Found by.** A model that tested 0.7.0 from outside, on its unchanged programs.

**How it showed.** With pulse ids that rise by 4, 1,597 frames were captured of 400 that were taken.

**Cause.** The example yielded the pulse id as the frame's number.

**Fix.** The example yields the detector's own number. The manual and the warning say to divide ids that step. The gateway does
not guess a step, since a true loss of every other frame would look the same.

**Test.** `adapters/source::the_source_and_knobs_of_the_manual_give_a_right_verdict`, whose facility now has such ids. The case
`manuals_source_calls_unlit_pulses_lost_frames` failed before, and passes unchanged.

**Cost.** None.
