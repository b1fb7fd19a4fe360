# N3502: pulses without a frame gave their values to the shots of an earlier round

**State.** Fixed for a run whose newest ids have come round.

**Rank.** 1

**Found by.** A model that tested the fix of N3172 on real processes.

**How it showed.** The detector stopped after 1.3 rounds, and the timing tool went on. Of 388 frames, 130 had another shot's delay, without a warning.

**Cause.** An id that only one saved frame had counted as unique, though the ids were known to come round.

**Fix.** That of [N3503](N3503-a-stall-erased-the-values-of-earlier-rounds.md): a call whose ids are not due names no shot, and warns.

**Test.** `test_a_tool_that_outlasts_the_beam_gives_nothing_to_the_shots_of_the_round_before`. On real processes, no frame has another shot's delay.

**The rest.** If a run ends within its first round, nothing shows that its ids come round. A tool that goes on until they do seems to correct that run.

**Cost.** After a run of little over one round, its values must be given by `frame`, also those of ids that came only once.
