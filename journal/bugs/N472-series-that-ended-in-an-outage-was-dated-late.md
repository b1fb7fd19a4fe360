# N472: a series that ended during an outage was dated late

- **Found by** a model that tested on real processes, and saw a transition's `began_unix_s` 3.6 s off. Another found this cause in virtual time.
- **How it showed:** A series ended while the agent could not read the counter. Its last frames were dated by the end of the outage, up to 9.8 s late. Frames kept their epochs.
- **Cause:** The newest frames of every series were taken to have come just now.
- **Fix:** A series that is over has ended since the last reading, and before the frames of all later ones. Times that fit this stay. Others are put as late as it allows.
- **Test:** `test_a_series_that_ends_during_an_outage_keeps_its_clock_times` in `tests/control/test_dating.py`. It also ran on real processes, with a paused agent.
- **Cost:** A counter gives no times, so a pause of the detector within an outage cannot be placed. Frames from that outage can be off by its length.
- **What is left:** That pause. One case of `test_a_last_trigger_during_a_change_of_agent_has_its_clock_time` is an expected failure. The fix also caused N533.
