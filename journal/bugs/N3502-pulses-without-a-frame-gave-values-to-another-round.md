# N3502: pulses without a frame gave their values to the shots of an earlier round

**State.** Fixed, within the limits below.

**Rank.** 1

**Found by.** A model that tested the fix of N3172 on real processes.

**How it showed.** The detector stopped after 1.3 rounds, and the timing tool went on. Of 388 frames, 130 had another shot's delay, without a warning.

**Cause.** An id that only one saved frame had counted as unique, though the ids were known to come round.

**Fix.** That of [N3503](N3503-a-stall-erased-the-values-of-earlier-rounds.md): a call whose ids are not due names no shot, and warns.

**Test.** `test_a_tool_that_outlasts_the_beam_gives_nothing_to_the_shots_of_the_round_before`. On real processes, no frame has another shot's delay.

**The second fix.** If a run ends within its first round, no frame shows that its ids come round, and a tool that went on until they did seemed to correct that run.
A clock of the ids in each API process told the two apart. It was lost when the tool paused for ten seconds or changed its API process, and did not serve a detector far below `rate_hz`.

**The third fix** replaced that clock with [a mark on the edge nodes](../later-values.md#ids-that-are-due). A call without `run` also matched in every run if it was not due. It now names no shot, and warns, where the ids have begun again between runs.
The tests are in `tests/shots/test_due_ids.py`.

**What is left** is [what no record can tell apart](../later-values.md#what-cannot-be-told-apart).

**Cost.** After a run of little over one round, or one that its tool has outlasted, values must be given by `frame`. A call by small pulse ids asks the edge nodes one more question.
