# One model for verdicts

[A later check](checking-the-five-percent.md) changed the odds, several fears and the chances. The figures here are from before it.

**The problem.** Release 0.6.0 called 14 to 23% of the changes of 20 to 60% on a wandering jet, where an observer who knows the jet calls 88%. It gave no
verdict in the first 1.2 s of any move, and none before 4.5 s by default. It spent almost none of its 5%: 1 false verdict in 600 idle moves.
The level after a move came from a weighted mean, three rules that corrected it for upsets, and a prior that was aimed at twofold changes.
The quick statement had a second model, with its own band, shams and checkpoints.

**The design.** `verdicts/jet/move_model.py` takes one side of a move, in bins that widen away from it. It runs the same Kalman filters that learn the noise
towards the move, with one shape for each event: holds, decays, swells, steps, and an upset of no shape. Each kind of noise and event gives its own level,
with one weight if the change is real and another if it is not. That mixture is the error of the level. The verdict, the quick statement
(the same fit without events), the chance that a change helped, and commissioning all use it.

The weighted ratio of counts stays beside it. It carries the limits for lost frames, unanswered hits, strata, drop-outs and screened frames, so those, the tags,
distant epochs and stored evidence needed no change.

The old design is [a patch](experiments/verdict_rule_stack.patch), which applies to 1f21cf68.

**What is not one model yet.** `jet/reversals.py` and `shift/knob_memory.py` still learn long upsets by rules. The return of a quick statement has its own test.
The package grew by about 350 lines with commissioning and the chances, and judging a young stay costs 1.6 to 2 times as much processor time (one run on a busy machine).

## Both designs

`python -m benchmarks.verdicts.four_jets`, with the European XFEL run. The model had the fresh seed 582311, and so had the old design for ordinary changes. **Its other rows had seed 1.**
That seed had also given it 77, 14, 13 and 14% of ordinary changes, which flattered the gain.
Each cell has 150 moves, or 200 without a wait, in six or eight shifts. So a share is known to about 4 points, or worse.

| | Knob | Calm | Wandering | Drifting | Recorded |
|---|---|---|---|---|---|
| Twofold: called; median/p99 in s | Old, undeclared | 100%; 4.8/4.9 | 97%; 4.8 | 71%; 7.1 | 83%; 5.5 |
| | Model, undeclared | 100%; 4.8/**5.7** | 100%; 4.8/17.6 | 83%; 4.8 | **78%; 8.1** |
| | Model, no wait | 100%; 0.38/0.73 | 100%; 0.38/1.43 | 98.5%; 0.38 | 89.5%; 1.4 |
| 20 to 60%: called | Old, undeclared | 83% | 23% | 17% | 12% |
| | Model, undeclared | 88% | 46% | 21% | 17% |
| | Model, no wait | 96% | 61.5% | 41.5% | 42.5% |
| False | Old, undeclared | 0 | 0 | 0 | 0.7% |
| | Model, undeclared | 0 | 0 | 0 | 0 |
| | Model, no wait | 0.5% | 0 | 0 | 3.0% |

The model was kept for the ordinary changes and for knobs without a wait. The bold cells are worse than before, by little more than the noise.
It misses its targets of 65% on the wandering jet, 92% and 45% on the recorded run, and 25% there for an undeclared knob.
For a knob that declares 1.2 s on the drifting jet, an almost final version called only 36% of 56 twofold changes within 2 s. Release 0.6.0's manual gives a median of 1.4 s there, so that is likely a loss.

**The chance that a change helped** is roughly calibrated for a knob without a wait, and too timid for an undeclared one, because it counts every feared upset as likely.
Each pair is the chance that was given, and the share of those looks at which the yield was truly better, over all twelve cases:

| Knob | | | | | | |
|---|---|---|---|---|---|---|
| No wait | 2: 0 | 10: 5 | 28: 24 | 49: 61 | 70: 84 | 91: 97 |
| Undeclared | 1: 1 | 9: 18 | 30: 83 | 49: 94 | 69: 97 | 90: 100 |

**Other jets** were run only before the last changes, on the hit rate alone. With an undeclared knob, 76 jets of `odd-trust`, `shift-trust` and `hard-trust` had 50 to 112 idle moves each.
Two were over 5%: the upset without hits, which was mended but not run again, and slow upsets among real changes on a wandering jet, with 4 of 61.
Without a wait, eight jets had at most 3.9% of 154. Flipping, flickering and bursting jets were not run without a wait.

## What was tried

These runs judged the hit rate alone, with about 25 looks a move, which is three times as cheap. A cell had 150 to 400 moves, so differences under 6 points are noise.
The seeds differ between rows. The four jets are calm, wandering, drifting and the recorded run.

| Step | What it showed |
|---|---|
| The model at odds of 9, for a knob without a wait | 100, 69, 38 and 31% of ordinary changes called. But 11 to 41% of moves waited for an upset that had never happened |
| A smooth return is an upset only if the jet alone would seldom make as many | No needless waits. 77, 47 and 60% on the last three jets, and **10.5% false on the recorded run**, which the needless waits had hidden |
| The drift may grow anew once in 240 s, and a step in the first 3 s may end a burst | 4.5% false there. 98, 68, 43 and 57% called |
| Odds that are seven times as high at first, and fall over a few seconds | 0.7% false there. 98, 78, 39 and 57% called. On counting noise alone, the worst case fell from 6.5% to 2.1% |
| Less fear of decays for an undeclared knob, with the second row | Twofold changes on the drifting jet went from 57% to 84% called |

- **Odds are no longer a bound.** Odds of 25 proved 4% for any number of looks. Odds of 8 prove only 12.5%, and the 5% now rests on measurement.
  The worst case is a count of about 20 a second on a steady jet, where the error sweeps through the sizes of ordinary changes. `tests/verdicts/test_risk.py` plays it.
  My first odds failed that test, after they had passed on three of the four jets.
- **A jet that is calm for minutes and then drifts** made nearly all false verdicts on the recorded run. Letting the drift take *any* size also let it vanish sooner,
  so it may only grow. Doing that at each epoch made stays of 2 s drift without limit, so it goes by time. The recorded run was tuned on, and is no independent test.
- **An upset without any hits** gave 17% false verdicts. I had averaged the slices' logs, where a ratio of counts weighs each slice by its rate.
- **A step in the first bin** made the limits so heavy-tailed that "same" never came. Such a step counts as part of the move.
- **A rise under one event and a fall under another** was called by its mean. A call now needs a direction too.
- **A dip at every move passed for drift** once I had deleted the learning of habits. Twofold changes behind it took 3 to 15 s. The habits are back. They only add upsets, and never trust.
- **An upset that swells first** then passed for a quick decay onto a lower level. It has a shape now.
- **One kernel was not warmed up,** and was compiled under beam. `tests/verdicts/test_warm_up.py` checks for that.

## Should a declared `upset_s` be believed?

A knob declares 1.2 s, and its first move halves the jet, which returns over 3 s. Its first second is that of a twofold change.

| Fear of that upset | False, of 30 such moves | Three twofold changes on the calm jet, s |
|---|---|---|
| None | 5 | 1.5, 1.7, 1.9 |
| 0.12 | 4 | 1.6, 1.9, 2.0 |
| 0.55, as built | At most 2 | About 2.7, 1.9, 1.7 |
| 1.2 | 0 | 4.3, 2.2, 2.2 |

The rows are from different stages of the work. The 5% outranks the time, so the fear stays, and so does [N671](bugs/N671-a-drill-missed-a-verdict-deadline.md).
A measured knob is spared it, since a longer upset is part of its 1/(n+1).

**The weights are not well determined.** This fear, that of a rough jet, the odds and the weights of upsets were each set between tests with fixed seeds that pull
opposite ways. Several of those pass narrowly. They need runs of thousands of moves.
One pair could not both be met. Expecting slow decays on a jet that may drift calls changes behind a shift's first dips within 11 s, and loses a twofold change on a drifting jet at 1.5 s.
Weighing them by powers of 0.1 to 1 of the jet's calmness never gave both. The drifting jet was preferred, and the other is an expected failure, which 0.6.0 passed.
That change came after the table above, and touches only knobs with a wait.

## The ring

Every stored row has its frame's ring and whether it was a hit. `python -m benchmarks.verdicts.ring_by_slice` writes both by slice, so one real shift can test the ring
as a covariate. No verdict uses it. Its reading was tested in virtual time, and its command line was not run.
