# N3187: false alarms at an arming

**State.** Fixed.

**Found by.** A model that tested 0.7.0 on real processes.

**How it showed.** The arming after an outage raised a critical condition. An arming while the agent was down blamed the
sender.

**Cause.** The newest windows reached back over any rest of the detector. The ledger trusted a watermark for 5 s to know
every run, though a counter gives runs itself after 0.5 s.

**Fix.** Frames before the last rest are not judged. Only a watermark that was heard within those 0.5 s can blame a
lane.

**Test.** `tests/api/test_losses.py`, `test_frames_lost_before_a_rest_raise_nothing_at_the_next_arming`, and
`tests/ledger/test_strays.py`, `test_no_lane_is_blamed_for_a_run_that_may_have_begun_since_the_agent_fell_silent`. The
cases `arming_after_an_outage_raises_a_false_critical` and `agent_outage_blames_the_sender` pass.

**Cost.** None.
