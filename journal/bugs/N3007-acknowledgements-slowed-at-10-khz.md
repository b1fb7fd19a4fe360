# N3007: the slowest acknowledgements at 10 kHz took five times as long

**State.** The added work is found and removed. The drill has not been timed again on a quiet machine.

**Rank.** 3

**Found by.** A model that had not written the code, with a drill of 30 s at 10 kHz on eight cores.

**How it showed.** The 99th percentile rose from 0.10 to 0.27 s in 0.6.0, to between 0.32 and 0.64 s at 65842466, and to between 0.86 and 1.58 s at 27db92f5.

**Cause.** That drill nearly fills its cores, so a little more work makes the lanes queue. Two commits added some, one before each of those steps.

- **a9bd9784**, "Give each block one state, and let the node grant credit". Since then each answer to a lane ranked all of the node's peers ([small-saves.md](../small-saves.md)). And since 79316581 the nodes take that time ahead of the lanes.
- **3c4f667c**, "Give advice a share of a full machine". Its child then took 3 to 6 s from the others in a drill of 16 s. 1746a7ba undid that before 0.7.0.

Drills could not bisect it on our shared host. The same build gave 0.06 s and 0.43 s within three minutes, as the host's speed fell by a third, and that build without 3c4f667c gave 0.25 and 1.06 s.
So `tools/calls_of_a_beam.py` counted function calls in virtual time, at each of the 35 commits that touched the edge or storage up to 27db92f5. The count includes the code that lanes share with nodes.

| Commit | Thousands of calls a second, outside the lanes' own code |
|---|---|
| 0.6.0, up to the commit before a9bd9784 | 503 to 507 |
| **a9bd9784** | **612** |
| From there to 0.7.0 | 612 to 628 |
| 58371d50, before this fix | 702 |
| With this fix | 353 |

We first blamed the nodes' niceness. `tools/take_turns_in_a_drill.py` undid it by turns within one drill of 27db92f5. The nodes then took 1.43 cores in place of 1.85, but the 99th percentile followed the host, and not the turns: 0.2 to 1.7 s, against 0.2 to 1.4.
So the counts show where the work was added. That it explains the whole factor of five is inferred.

The report also said that results at rest had aged from 0.30 to 0.46 s. [The age of a result](../the-age-of-a-result.md) deals with that.

**Fix.** A node ranks its peers once for each save, and gathers small saves for longer as its loop gets busier.

**Test.** Both tests of `tests/edge/test_small_saves.py`.
