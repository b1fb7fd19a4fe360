# N704: an undated backlog that begins with its series goes unseen

**State.** Fixed for a JUNGFRAU, behind slsReceiver's socket. Beyond fixing for a DECTRIS stream with `stream_delay_s`.

**Rank.** L

**Found by.** A model. It is a known issue of 0.5.0.

**How it showed.** With `stream_delay_s`, a series was held up from its first image while a knob moved. Its frames counted under the next setting.

**Cause.** The promptest image is taken to be punctual. In a backlog that drains, each image is the promptest so far.

**Fix.** The argument held only for a constant delay. A series that gains more than the declared delay and 0.1 s has refuted it. Its images are then as old as they can be, until it has gained no more for 2 s.

**Why no fix is possible.** A series that is always late by the same time arrives exactly like one that was armed so much later.

**What is left.** That, and the first images of a backlog that drains so slowly that they are counted before it has gained enough. Holding the count back at the start of every series would narrow this, and cannot end it: for any such time, some backlog drains too slowly to show within it.

**Tried.** The only safe rule is that a series may be as old as the end of the one before it. That was built. A punctual stream is then stale for good, and at least ten tests of `test_dectris_lateness.py` fail. It amounts to not declaring `stream_delay_s`, which is the default.

**Test.** `test_an_undated_series_that_is_held_up_from_its_start_does_not_count_under_the_next_setting` in `tests/adapters/test_dectris_lateness.py` has a case that passes, and one that is expected to fail. No real process was run for it.

**Cost.** After such a backlog, results are stale for 2 s more.

**A JUNGFRAU.** There `stream_delay_s` is not optional, so this was on by default. The argument above assumes that the gateway only listens. It now asks: see [dating by PING](../dating-by-ping.md).
`test_a_stream_that_is_held_up_from_its_first_frame_does_not_count_under_the_next_setting` in `tests/adapters/test_jungfrau_stream.py` passes also for a stream that never catches up.
What is left is a constant delay inside slsReceiver, before its socket. That is what `stream_delay_s` declares.
