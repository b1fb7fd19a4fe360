# N3157: a source that started on a running stream was never dated

**State.** Fixed.

**Found by.** A model that tested 0.7.0 from outside, on its unchanged programs.

**How it showed.** With `stream_delay_s` at 400 Hz, none of 8,103 frames was steady.

**Cause.** Only the very first frame said that it had lain in no queue, and a batch passes on the word of its last frame.

**Fix.** Every frame of the first run carries that word, moved on by its own timestamp.

**Test.** `adapters/source::every_frame_of_the_first_run_vouches_that_it_has_lain_in_no_queue`. The case
`source_on_a_running_stream_stays_stale` failed before, and passes unchanged.

**Cost.** None.
