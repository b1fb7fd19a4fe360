# The quick statement

## The problem

A verdict must show that a change lasts, so it waits 1.2 to 4.5 s, and on a calm jet most changes of 1.3 to 1.5 times were never called. That a change has *happened* is
a weaker claim, and can be made in a fraction of a second. `verdict.so_far` makes it, with a 5% of its own. All figures are from `benchmarks.verdicts.so_far` on AMD EPYC.

## The design

The statistic is the ratio that verdicts already have: the stay's mean over the level at the end of the stay before. So missing frames, unanswered hits, dark lanes,
drop-outs and screening are allowed for by the same code. Only its errors are replaced, by the mean variance under the filters' belief, without any fear of upsets.
Shams use running sums and a plain mean before them. A stay's scores take some dozens of bytes in its checkpoint, so a successor has them. A look costs 0.28 ms.

Not built: a second bank of filters that forecasts each prefix. It would be a pure function of the records, but would repeat all the handling of loss. The price of our
choice is that a statement is a latch, which rests on the last published one as a standing verdict does.

One bar for all 5 s was not built either. On a jet that steps once in 120 s, 4% of shams hold a step, so the bar would swallow twofold changes. There are three spans instead.

## What failed, and the rule that followed

Runs of 40 to 300 moves are only good to a few points. Some rules went in together, and are listed so.

| Seen | Rule | After |
|---|---|---|
| On or off each 0.1 s, first five stays of 2.5 s: 13% wrong. A zero lies outside any band on the log scale, and one or two shams had not met one | Eight shams at least. Before that, nothing on a jet whose band reaches zero | 0% |
| A halving of 5 to 7 s at every move: 67% stated in 1 s. A return that was missed became a sham, widened the band, and hid the next | Shams start after the verdict's wait, and after any return that the verdicts found | 90% |
| 30% over 3 s that starts afresh, first five moves: 8% | The move counts as longer while the shift is young (with the next row) | 4.0% |
| A halving of 10 s from a move 8 s before: 8%, and 37% in the first five moves | The first half of the stay must have half of the change | 2.7%, and 8.8% |
| The same | In the first minute an upset may last five times the stay's age, not three | 3.1%, and 3.3% |
| An extruder at 300 Hz with runs of four frames: 6.7%. One crystal that failed to index made both factors low, and their errors do not add in squares there | The yield must also pass by the plain count of crystals that were due | 3.8% |
| The recorded run LG36 (120 Hz, empty for up to 2 s): 6.9%. Shams score an empty spell a little lower than the real statistic does | No fall on a jet whose deviation is over 0.5 | 0% |
| `gone_back` for 5% of lasting changes of 1.3 times, at 3.4 deviations | The return must exceed 0.1 by 3 deviations | 1.0% of 200 |
| Real processes on busy cores: twofold changes never stated, though idle cores gave 10 of 10. Outcomes came 3 s late, by when any upset might have outlasted the stay of 8 s before, so an undo was withheld | The yield is spared that test once the hit rate has passed it in the same direction | A test in virtual time |
| The same run: samples of a few hits, all failed, scored over 4 deviations. Limits are exact at 3.3, and none of four scores 3.1 where 2.2 is right | No fall unless seven crystals were due in the sample | A test in virtual time |

The first-half and young-shift rules cost speed: 1.3 times within 5 s fell from 89% (300 moves) to 83% (1,200), against a target of 85%, while wrong statements on the calm jet
fell from 2.7% to 1.4%. A lower floor would spend that slack, but other jets stand at 3 to 4% already, so it was left.

A wrong guess: that the surest split between two levels gives the time of a return. With wander it was a second early. The prefix that lies most surely away from the old level does better.

## The undecided headline

"No loss larger than 2%" stood over a rise of 60%, and its number changed twice a second. The headline now names one of eleven factors, shrunk by its error, and keeps its words until
the estimate is nine tenths of the way to the next. The limits are in the detail, rounded outwards to tens.

## When the statement is held back

Moved from the manual, as it stood before release 0.5.0.

The band is about three deviations of what the jet has shown. It widens to hold *sham moves*: moments of the last ten steady minutes at which nothing was moved.
A direction comes only in a stay's first 5 s, and only in an epoch's own verdict, not in `compare` or for a tag. It is held back:

| When | Then |
|---|---|
| The steady time so far is under eight times the move and the new stay together, or all stays are under about 2.5 s | Only a change of well over twofold is stated |
| The stay before was under 7 s, or may still have been upset | The rate must also differ from the levels before that stay, so an undo is not stated |
| Indexing is starved: under seven crystals were due in its sample | No fall of the yield is stated |
| The stay before was under 1.2 s | Nothing is stated |
| The jet varies by over 50% in that time, so it may run empty | No fall is stated |

## Undos after a stay of under 7 s

One drill stated 30 of 30 twofold changes, and others 13 of 29. The first had 8 s from move to move, and the others 7 s, which leaves stays of 6.7 s. After such a stay the rate had to differ from the level before it too.
In a repeat, all five undos went unstated, and the five other changes took under half a second from their epoch's first result.

No rule can tell an undo from an upset that ends just then. So the 7 s stay for a knob that declares nothing. One that declares its upset now gets the 4.5 s after which a verdict calls any knob's change, or its own wait if that is longer.
With 1.2 s declared and stays of 5 s, 97.7% of 300 twofold changes are stated within 1 s. With 1.2 s wrongly declared, a halving 4.7 s earlier that returns over 3 or 6 s gave 2 wrong statements in 100 each.
The price: a wrongly declared upset that holds for 4.5 to 7 s, and ends at the next move, is put down to that move.
