# Quick trials: which setting gave more

## The problem

A trial of 20% on a calm jet took 52 s with moves of 0.1 s, and 83 s with moves of 0.5 s. Most of that goes to ruling out that the ratio is on a slow swing. The coins
show far sooner that one setting gave more during the trial. The targets for that were medians of 14 s and 22 s, and at most 5% wrong.

## The choice

The statement reads the wealth that the gamblers of the existing test already have at the ratio 1, against a bar of its own. So it needs no new stays, bets or
constants, and an ordinary trial takes the same turns as before.

- **One test, on all frames with beam.** The verdict has two, with and without drop-outs, and rules for choosing. "Gave more" is plainly the first, so it gets the whole 5%.
- **The sums must agree.** A bounded bet favours the setting that leads more often, and a jet that gives its crystals in rare bursts can lose most pairs and still give more. This only removes statements. Its gain was not measured by itself.
- **It is not latched.** An ordinary trial goes on, and a swing that turns makes the statement untrue.
- **The last move is `kept`, not `won`,** so the ledger bars nobody from being the best setting. The ending is `gave_more`, not `sure`, so a script that looks for a verdict finds none.

## What was tried

Median seconds for 20% on the calm jet, 360 trials a cell on a seed that was not used again. Each row changes one thing.

| | Moves of 0.1 s | Of 0.5 s |
|---|---|---|
| The ordinary trial's stays and purses (kept) | 11.1 | 19.2 |
| Stays for 50 indexed frames, not 100 | 9.9 | 19.2 |
| Stays for 200 | 12.3 | 21.4 |
| Shortest stay of 0.2 s, and of 0.5 s for the slower move | 10.4 | 19.5 |
| Purses of 0.7 and 1.4, staking 98% | 10.1 | 18.7 |

None gains more than a pair of stays, which does not pay for a second set of constants. The first guess was that the target would need a coin for every stay, with a forecast. It was not built, since the pairs meet it.

## On fresh seeds

`python -m benchmarks.verdicts.trials --quick --seed 480113`, 1,000 trials a row, in virtual time. The medians for 20% are 11.1 s and 19.2 s, and the 95th percentiles 34 s and 53 s.
Between settings that are alike, any statement counts as wrong. Otherwise it is wrong if the other setting would have given more from the trial's start up to then.

| Jet | Wrong |
|---|---|
| Calm, moves of 0.1 s; of 0.5 s | 3.0%; 3.1% |
| The new setting adds salt to 30% of frames; with an overloaded centre | 3.6%; 3.1% |
| Extruder at 200 Hz; with three times the frames for each crystal at the new setting | 3.0%; 2.2% |
| Trains at 10 Hz on a jet of 80% over 26 ms | 3.2% |
| Every move halves the jet; upsets it either way; costs 30% for a stay | 0.0%; 2.1%; 0.2% |
| A pump, clogs and bursts; a jet that halves every 20 s | 3.4%; 1.9% |
| Both lose 5% of frames; the new one loses half its hits; leaves its failures unanswered | 0.4%; 0.0%; 0.9% |
| The new setting swings by 30% over 3, 10 or 30 s | 0.0% |

A setting that only swings over 30 s is mostly named, after a median of 13 moves. That is true of the trial's own time, and it is why the statement is no verdict.
A twofold change on the extruder is named in only 62% of trials within the default 120 s.

## On a starved machine

With five busy loops on the demo's two cores and the centre stopped, a change of 2.7 times was undecided after 120 s. Screening was suspected, but no frame was screened.
One early stay had a tiny sample without a lattice, and its value, half a frame, was a log ratio of -4. That set the scatter, and so every later stake. The floor is now half of what
one sampled hit stands for. With samples of 1 to 60 hits, 2% of 60 trials needed over 25 pairs, against 33%. The bets rest on the limits, which are as they were.

## An upset in one direction

If only the move to the new setting halves the hits, back over 1 s, then 20 of 20 quick trials kept the old setting, even where the new one was 20% better. With equal settings 14 of 20 ordinary
trials called it worse. The coins cannot help, since the upset belongs to the setting. A declared `upset_s` of over 1.2 s is now waited out. Waiting 1.2 s after every move would make pairs of
1.8 s over twice as long, and not outlast this upset.

For a knob that declares nothing, late pairs must now bear the answer out. They have since been [replaced](upsets-in-trials.md). Without them, all of 120 quick trials
named a setting if the hits were halved, back over 3 s, and 97.5% of ordinary ones had a false verdict.

One late pair that agrees in sign would pass half of the false answers, and the coins alone need at least five pairs, and far more for 20%. So the late pairs weigh the measured ratio against no change. That is a model,
not an exact test. It also rejects what is left of a slow upset, which is nearer to no change than to the measured ratio. Quick trials, in virtual time:

| Late pairs | Wrong on 38% over 18 s, upset at new; at old | Median for 20%, calm, motions of 0.1 s; 0.5 s |
|---|---|---|
| With coins, stays of 1 s, the short pairs' scatter, odds of 30 (120 trials) | 12.5%; 4.2% | 77 s; 101 s |
| Beginning where the knobs are, stays of 1.5 s, the level's change over as long a time as scatter (240) | 3.8%; 7.5% | 59 s; 68 s |
| The same with odds of 60 (kept; 600, fresh seed) | 2.7%; 2.5% | 66 s; 80 s |

The second row's three changes were not measured apart. **The targets of 14 s and 22 s are missed for such knobs.** The time goes to telling 20% from nothing with one pair in 8 s.
Late pairs after 1.2 s would cost a knob that declares a short upset 44 s and 60 s, against 11 s and 19 s. Its ordinary trials have them, since a verdict must be true. Its quick trials have none, which is a known issue.
One could argue that no quick trial needs them, because "gave more during this trial" is true of an upset too. That was tried and put back: it keeps the worse setting every time.

Not tried: long stays from the start, the upsets that the ledger has learnt, which could spare a calm knob the late pairs, and a new answer from late pairs that contradict the short ones.
