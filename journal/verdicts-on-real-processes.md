# What real processes added to the virtual figures

## The problem

Virtual time gives thousands of changes, but models the wires. The only real evidence was 39 changes on a busy machine, two
of them late, and a round trip that was timed with probes. We wanted 300 changes, and the cause of each late one.

## Verdicts

`benchmarks/verdicts/verdict_drill.py` pools drills, and notes for each late verdict what its epoch held at the deadline. That tells a
late pipeline (few frames in) from an unlucky jet (all in, and a ratio well under two). Of 9 late changes in 360, one was the
jet, which is about what virtual time predicts. Eight came at or just after 60% hits, on machines of 8 cores that also ran the
simulator and fell seconds behind. The figures are in [docs/reference/verdicts.md](../docs/reference/verdicts.md).

One of those drills reported `better` for a halving, which we took for a wrong verdict. A rerun on four cores showed the same,
and its record of moves showed why. The overload had delayed the drill's commands, each of which is retried on its own, so
the settings took effect in the order 1, 4, 2, 3. The verdict was right for the change that was made; the check compares with
the order in the file.

Another drill filled its memory disk and never finished. We ran that seed again with more room, and count the second run.

### Against release 0.1.0

Six drills each, alternately, with the same seeds, on 32 Zen 3 cores. Median and slowest, in seconds:

| | Changes | 0.1.0 | Now |
|---|---|---|---|
| Hit rate | 86 | 0.3, 0.99 | 0.65, 1.34 |
| Yield, built-in indexer | 56 | 0.34, 0.99 | 0.63, 2.13 |
| Yield, expensive indexer | 30 | 1.08, 2.54 | 0.87, 2.14 |

So the caution against a jet that a move has roughened ([wander.md](wander.md)) costs 0.3 s at the median, and a sample this small does not show
the shorter tail that virtual time gives. The 1.34 and the 2.13 came from one drill, in which the host kept the cores waiting for 387 s, against 2 s
in the others. Without it the slowest was 1.13 s. The whole drill took 15% less CPU than with 0.1.0.

## Peak lists

Probes had given a p99 of 79 to 85 ms, on a link that was already full when it slowed. Real peak lists gave 110 to 256 ms.
Where we looked, the slow ones were sent in the first half second, and the worst runs were those whose link had room to spare
beforehand. We expected those to be the easy ones. Our reading is that pixels then come in bursts, each archive node's window
grows to a whole link's worth, and all of it can be on its way when the link slows.

We tried letting a window grow only to 1.3 times what it had lately carried. On four shared cores the worst trip fell from
225 and 281 ms to 153 and 173 ms, but one of the two runs used only 82% of the link. That is too little evidence, so it is not
in the product. A window that opens only while most of it is in use did cure it ([archive-window.md](archive-window.md)).

## The reworked lags cost nothing

After the agent's account of lags was rewritten, the drills ran alternately with 0.2.0 on Zen 3, in six runs of each. With the built-in indexer the worst
time for yield in a run was 0.81 to 3.33 s before and 0.73 to 1.12 s after, over 135 changes each. With the expensive one it was 1.35 to 1.99 s and 1.45 to 2.14 s, over 45.
The 3.33 s came with stale results. In that drill a viewer also held a result as fresh until it was 1.10 s old, where the check allows 1.1. A stall of the
viewer's own process would explain it, but the record was not kept.

## With the quicker early calls

Both sets ran on machines of 8 Zen 5 cores, one for each drill. The constants changed between them, to undo a slowdown of smaller changes ([judging-the-move.md](judging-the-move.md)).

| Constants | Drifting: called by 2 s | Link down: called by 1.5 s | Drifting drills that lost frames | Idle cores |
|---|---|---|---|---|
| Earlier | 245 of 252 | 196 of 196 | 4 of 18 | 2.2 |
| Present | 162 of 168 | 124 of 126 | 9 of 12 | 1.7 |

We had looked for a fixed delay to cut. There is little: settling takes 0.01 s and counting 0.04 to 0.09 s at the median. Most late verdicts had all their frames, and a jet that had
happened to drift against the move, so that a doubling looked like 1.4 times. The second set's hosts were busier: another drill's lanes took 1.45 times their earlier CPU time there.
