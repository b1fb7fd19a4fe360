# N3502: pulses without a frame gave their values to the shots of an earlier round

**State.** Fixed, within the limits below.

**Rank.** 1

**Found by.** A model that tested the fix of N3172 on real processes.

**How it showed.** The detector stopped after 1.3 rounds, and the timing tool went on. Of 388 frames, 130 had another shot's delay, without a warning.

**Cause.** An id that only one saved frame had counted as unique, though the ids were known to come round.

**Fix.** That of [N3503](N3503-a-stall-erased-the-values-of-earlier-rounds.md): a call whose ids are not due names no shot, and warns.

**Test.** `test_a_tool_that_outlasts_the_beam_gives_nothing_to_the_shots_of_the_round_before`. On real processes, no frame has another shot's delay.

**The second fix.** If a run ends within its first round, no frame shows that its ids come round, and a tool that went on until they did seemed to correct that run.
But its calls come just when their ids are due. So each API process keeps [a clock of the ids](../later-values.md#a-clock-of-the-ids), and such a call names no saved shot, and warns.
The test is `test_a_tool_that_outlasts_a_short_run_by_a_round_changes_nothing_and_is_told` in `tests/shots/test_pulse_clock.py`.

**What is left.** The clock is lost if the tool pauses for ten seconds or changes its API process after the beam has stopped. It runs at the declared `rate_hz`, so it does not serve a detector that runs far slower.

**Cost.** After a run of little over one round, its values must be given by `frame`, also those of ids that came only once.
