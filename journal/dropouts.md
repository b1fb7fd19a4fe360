# Drop-outs of the jet in verdicts

## The problem

Frames without a solvent ring were left out of everything. A thicker slurry that hit twice as often, but ran for only 30% of the
time, was therefore "Better", the best setting, and the winner of a trial, while indexed frames fell from 58 to 35 a second.

## Options

| Option | Outcome |
|---|---|
| Count every frame without jet as a blank | Not built. One outage would make a verdict, and the filters of wander work on a log rate, which a drop-out sends to minus infinity |
| Weigh each epoch twice, with and without those frames | Not built. It doubles the cost of a verdict, and needs a second chain of lessons |
| Keep the rates, and treat the share of time without jet as a factor of its own | Chosen: `verdicts/dropouts.py` |

The factor comes from the slices' counts, so no stored tally changes. Its rules, each with its reason:

- The longest drop-out is cut down to the second longest. A lone one then vanishes. Removing it outright would halve the loss of a jet that has had two.
- Two shares surely differ at odds of 500. If they were equal, spells of lost time would fall to each stay in proportion to its time with jet.
- A spell is as long as the scatter between blocks of 1 to 30 s says, at least 1 s, and is remembered with a half-life of five minutes.
  So a jet that sputters now and then by itself is not blamed on a move. It was, in at most 1% of 400 moves on each of six kinds of jet.
- Until the shares surely differ, the limits of a ratio reach to what the factor would make of it. That can only make calls rarer.
- Hits among the flagged frames show that some had a jet, as on its flank. The lost time is reduced in proportion.

A trial needs less care, since its coins make any test valid. It runs a second test on all frames with beam, at a risk of 1%.
That came from yield (4% to 3.5%) and resolution (1% to 0.5%).

## Numbers

`python -m benchmarks.verdicts trust speed --only drop-outs --changes 400 --seed 1`: no false verdict in 406 moves on each of three jets
with random drop-outs. With 15% of the time in drop-outs, a twofold change takes 2.23 s at the median and 7.7 s at p99. The same jet without drop-outs takes 1.98 and 5.1 s.

`python -m benchmarks.verdicts.trials --trials 300`, before and after. The second column was taken before a sure difference of the shares could choose the second test.

| Row | Before | After |
|---|---|---|
| New hits twice as often, and clogs | 99.3% false | 0% false, 91% right |
| New drops out half the time | 61% "same" | 98% worse |
| Both drop out briefly | 0% false, 80% "same" | 0.3% false, 60% "same" |
| The same, with a change of 50% | 95% right in 49.8 s | 95% in 50.3 s |
| No drop-outs, a change of 20% | 93% right in 47.2 s | The same |

## A mistake

The first version multiplied frames by the length of a slice, so its seconds were 500 times too many and the least spell did nothing. All its
tests passed, since they asked only for shares and calls. It was found by reading the code again, and a test now asks for the seconds.

## What it leaves

- An epoch's own yield stayed that of its frames with jet at first. bugs/figures-of-a-clogging-jet.md changed that.
- A clog that begins well into a stay looks like one long spell. It withholds "Better" and lowers the setting's rank, but may never give "Worse".
- A move after which there is no jet at all gives one drop-out, and no verdict. A trial calls it worse.
- Evidence in a checkpoint of an earlier release has no drop-outs, so those verdicts stay as they were published.
- On real processes at 600 Hz the clogging jet is never "Better", but a fall to 0.6 is at the limit of what 20 s show. One run said "Worse", and one "No gain larger than 1%". Both trials ran out of their 90 s, and kept the old setting.
