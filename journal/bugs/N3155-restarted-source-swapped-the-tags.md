# N3155: a restarted source swapped light and dark

**State.** Fixed.

**Found by.** A model that tested 0.7.0 from outside, on its unchanged programs.

**How it showed.** After an exception, the generator went on with an odd number. All hits of the laser counted as `off`.

**Cause.** Each run was renumbered from 0, and the pattern was laid on the new numbers.

**Fix.** With `by = "frame"`, a run begins at the place that the yielded number has in the pattern. The series tells the agent its
first frame, so the numbers below it are not captured.

**Test.** `adapters/source::a_tag_follows_the_number_that_was_yielded_in_every_run`. The case `restarted_source_swaps_the_tags`
failed before, and passes unchanged.

**Cost.** A source whose pattern began with its first frame, whatever that frame's number, must change its pattern.
