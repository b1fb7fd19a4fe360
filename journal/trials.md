# Trials: order, statistic and who runs them

## The problem

One move cannot separate a change of 20% from a jet that drifts by 16% or 38%, and a first move that leaves the jet rough and slow gave
22% false verdicts. Alternation in a random order needs no model of the jet. The targets were at most 5% false on every jet, the rough and slow one
included, and a median of 20 s for a 20% change on the 16% jet.

## Designs

All of them bet on a coin with an odd, bounded function of the data, and stop by Ville's inequality. `python -m journal.experiments.trial_designs --seed 20270105`,
1,000 trials a row in virtual time:

| | Pairs (kept) | A coin for every stay | Pairs, no allowance for roughness | Pairs, no wait without a move |
|---|---|---|---|---|
| False: 10% over 0.5 s against 30% over 3 s | 3.4% | 5.3% | 21.1% | 5.2% |
| False: 10% against 30%, both over 3 s | 2.2% | 3.8% | 17.4% | 3.5% |
| 20% on the 16% jet: median, p95 | 16.5, 61 s | 19.3, 82 s | 12.9, 42 s | 14.1, 51 s |
| The same at 2% hits: median | 36 s | 47 s | 28 s | 33 s |
| The same with 10% over 0.5 s on top | 27 s | 34 s | 20 s | 22 s |
| Twofold on the 38% jet: median, moves | 12.5 s, 10 | 11.8 s, 6 | 11.2 s, 10 | 10.5 s, 10 |

- **A coin for every stay** was the first guess, since each stay can give a whole bit and needs half a move. It wins on large changes, and on moves. But it
  bets against a forecast, whose error costs more than the bits gain when a change is small. A pair is its own forecast.
- **Not waiting** when the coin asks for no move saves 15%. But then a stay's time depends on its coin, and the argument for validity no longer
  holds for every jet. No such failure showed; its higher false rate above probably comes from packing more pairs into one swing.
- **Logs** of the ratio were used in the first pair design. A 30% jet has a mean log 4.5% below that of a smooth one with the same mean, so the bet is on a
  difference. That change was not measured by itself.

## The coins alone are not enough

The premise "valid for any jet" holds for settings that are alike in every way. A setting that triples the same swings is not alike: while the jet is up, it is
really better, for seconds on end, and the test rightly finds that, in 21% of trials. Only the long-run means are equal, and no randomisation speaks of those.
So the interval is widened by the difference of the two settings' relative scatter, which is the least by which their ratio can swing, times
the root of a constant over the number of pairs. It can only remove calls, so the exact guarantee stays.

| Allowance (200 or 400 trials, seed 1) | False, rough and slow | Median for 20% |
|---|---|---|
| Root of the difference of variances, 40 stays | 8.0% | 18.2 s |
| Difference of deviations, 100 stays | 12.8% | 17.0 s |
| The same, 250 stays | 4.2% | 17.0 s |
| Shorter stays and the wait, 250 pairs | 5.2% | 14.7 s |
| The same, 500 pairs (kept; 1,000 trials) | 3.6% | 16.5 s |

The constant was chosen on seed 1 and on swings of 3 s, and the first table is from another seed. Slower swings would need a larger one.

## Who runs it

A client that is killed cannot go back, so an API process runs the trial and the client only says that it is still there. That also gives the
terminal, Python and the page one implementation. The state lies in the control store. The first run on real processes showed why: a
numpy number in the report ended the API process in mid-trial, and its successor went back to the old setting and said so.

Half of a trial is spent in transitions and every epoch is outdated within a second, so a colleague's command would mostly be rejected.
Therefore even a rejected command ends a trial. Stop was refused between two moves, because nothing was moving; it is now accepted there.

Stays are ranges of slices, not epochs, so two in a row at one setting need no command. The first system test starred a stay of a fraction of a second as the best setting.
Such stays are now no candidates. Nor is the loser, which the ledger learns from the id of a last command that is sent even if nothing need move.

## On real processes

In the demo on 8 cores of a busy AMD EPYC machine (steal under 0.1%), at 4 kHz, 20% changes took 21, 26, 36 and 75 s. The model of that jet has a median of 20 s and 90% within 39 s, so
real processes may be slower than it; four trials cannot say. Two trials between equal settings ended undecided at their limit.
While a browser starved the workers of a three-core demo, no stay was read for 8 s. A pair whose hits never reach the indexer is now left out, not bet
against, and a trial uses the hutch's sample when the current result does.

## The test and the way back, case by case

Moved from the manual, as it stood before release 0.5.0.

Stays come in pairs, and a fair coin picks which setting goes first. The times of both stays are fixed before the coin is tossed, so
the trial also waits when no move is needed. If the settings are alike, each order is as likely to have given the higher
yield, whatever the jet does. A sequential randomisation test turns that into an interval for the ratio, with no model of the jet.
Yield takes 4.5% of the risk, and resolution 0.5%. No answer can come before six pairs.

A stay lasts 0.3 s, or long enough for 100 indexed frames, and at least half a move. Stays grow as a trial goes on, up to a fiftieth of its time limit.

| Trouble | How it is allowed for |
|---|---|
| One setting makes the jet swing, with the same mean | For some seconds it then really is better or worse. The interval takes in every mean about which the ratio may be swinging by 30% over 3 or 30 s, until the pairs show that it holds still |
| Hits that are still being indexed | A stay is read once they are answered, or after 8 s. Those left count against whichever direction is being tested |
| A compute centre that is cut off or behind | A trial rests throughout on the indexer that the current result rested on when it began, the hutch's or the centre's. A pair is left out if none of a stay's hits reached that indexer |
| Frames missing in irregular gaps | Likewise: they may have been hits, as far as one stay of a pair lost more than the other |
| Drop-outs of the jet | A lone one is left out. If they recur, yield is also tested with them as frames without a crystal, and that test decides once it has a direction or the two shares surely differ. Until then a call must hold both ways. The report gives both settings' shares if they differ by 10 points |
| Frames without beam | They are left out, and so is a pair in which a stay has hardly any others. The report says so if they pass 10% |
| Resolution | The same test, on each stay's median. A yield verdict waits for it while it seems to differ by over 3% in a way that would change the choice |

An API process runs the trial, and keeps its state in the control store. Each move is an ordinary command with the id
`try-ID-N`, issued against the epoch that the trial itself opened. The last ends in `won`, `kept` or `back`, and is sent again as
`back2` and so on if it is rejected. The trial reads where the knobs are from the epoch map, so its way back needs no ledger.

The agent accepts these moves only between two marks in the log of commands, `try-ID-begin` and `try-ID-end`, and only
until it decides anybody else's command. That outlasts a lost or rolled-back store. The report comes after the second mark, and waits up to 10 s for results that are behind. Until then Cancel leads back, unless the move to a winner has been sent.

| Event | What the trial does |
|---|---|
| Its process is silent for 4 s, or the store loses the trial | Another process, or the same one after its restart, goes back and reports |
| The detector restarts, or the agent cannot vouch for the knobs, which then prove to be where they were | It goes back |
| It cannot go back within a minute of its last turn | It leaves the knobs alone, since people have got used to them, and reports where they are. A process that has just started takes that minute from the wall clock |
| Its commands cannot be decided then, as with one of two edge nodes down | The report says that the setting is unknown, and names it once the cluster is back. The agent gives up a move that it could not send within a minute |

`python -m benchmarks.verdicts.trials` runs the product's turns and test in virtual time, on many kinds of jet and fault, with the default limits and, unless a row says otherwise, for a knob that declares `upset_s = 0`. The detector runs at 10 kHz with
2% to 60% hits, and a move costs 0.6 s from stay to stay. With a new setting that swings by 30% over 30 s, at 700 Hz, 2.5% of 200 trials got a false verdict (seed 60137).

## A silent store is not a lost client

A client's signs of life pass through the store. In virtual time a store that was mute for 2.2 s could end a trial as `client_lost`, since reconnecting took up to a second more. On real processes 2.8 s did not, and 4 s did.
The 3 s now count from the last read that failed. By itself, that let a trial whose client had gone meanwhile take one more turn. So it also makes no move until it has heard its client.

## The figures of release 0.7.0

`python -m benchmarks.verdicts.trials` runs trials in virtual time, at 10 kHz with 2% to 60% hits, `upset_s = 0` and moves of 0.6 s.
A twofold change on a jet of 38% over 18 s takes a median of about 20 s, and one of 20% on 16% over 29 s about 45 s.

With `--quick --seed 480113`, 1,000 trials a row, on a jet that wanders by 10% over 0.5 s. Times are medians until the statement, and a last move may follow.

| Motion takes | Change of 10% | 20% | 30% | None: a setting is named |
|---|---|---|---|---|
| 0.1 s | 27 s | 11 s | 9 s | 3.0% |
| 0.5 s | 52 s | 19 s | 15 s | 3.1% |

On the other jets that were run, with trains, upsets, lost frames, salt or an extruder at 200 Hz, at most 3.6% of trials named a wrong setting.

With no `upset_s`, equal settings, `--seed 415207` and 1,000 trials a row:

| The upset after each move to the new setting | Misled |
|---|---|
| Halved, and back with a time constant of 30 s, on a jet of 16% over 29 s | 2.3% |
| Down to a third for 5 to 30 s | 0.1% |
| Sinks to half in 15 s, and returns | 0 |
| Down 10%, and back with a time constant of 30 s, in quick trials | 0 |

Of one-way dips of 10, 30 or 50% with time constants of 1, 6, 15 or 30 s, none misled over 0.2% of 1,000 trials.

With the waits and long stays of a knob that may upset the jet (150 trials each, seed 3), a twofold change on a calm jet takes a median of 151 s, and one of 50% takes 202 s.
Within the default limit, 69% of changes of 20% are called, and under 10% of twofold ones on a jet of 38% over 18 s.
