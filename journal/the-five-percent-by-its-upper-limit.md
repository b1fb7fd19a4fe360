# Showing the 5% by its upper limit

**The problem.** [The last sweep](the-last-cases-over-five-percent.md) left a jet at 4.9% false verdicts, and most jets at 100 to 300 moves. A share counts as shown once its one-sided 95% limit is under 5%, which takes at most 38 in 1,000.
On a new seed, the jet that turns rough after calm moves gave 50 with `upset_s = 1.2`, and 49 with the default wait. So the promise was not kept with any margin.

## The benchmark

A first move after 20 calm ones cost 21 stays. The benchmark now forks one calm shift after each of 20 stays, which costs 0.4 s a move. Moves of one shift share what it has learnt, so the limit widens if shifts differ by more than chance.
Other cases cost 0.1 to 0.4 s a move. A profile showed no one place to save that.

## The options

Each option only raises the fear of a rough jet, so only the moves that were false before had to be played again. These are false calls on the hit rate in 720 moves, with the seed 4242. The time t counts from the end of the wait.

| The factor on the fear | 1.2 s | Default |
|---|---|---|
| Before: 1 + (t / 5)², at most 2.5 | 33 | 38 |
| Twice that | 24 | 26 |
| Three times that | 21 | 21 |
| 1 + (t / 2)², at most 6 | 23 | 29 |
| 1 + (t / 2.5)², at most 12 | 21 | 31 |
| 1 + (t / 1.5)², at most 8 | 21 | 28 |

Growth alone serves a short wait, and spares the early calls. It does little for the default wait, where 14 of the 38 calls came at the first look. So the fear now grows with the stay's age, whatever the wait:
1 + ((age - 1.2) / 2.5)², at most 8. That is nearly the fifth row for a short wait, and the third for the default. With a fresh seed it gave 36 and 21 in 1,000. Knobs without a wait keep their own fear.

The default wait has a point to spare, which a lower cap might turn into speed. That was not tried, since each change voids the sweep.

## What it costs

Each cell has 200 changes on the calm jet, with one seed for both rules.

| | Before | Now |
|---|---|---|
| Twofold, 1.2 s: median, p90, p99 in s | 2.0, 3.1, 5.9 | 2.0, 3.3, 11.1 |
| Twofold, default wait | 4.7, 4.7, 5.7 | 4.7, 4.7, 11.6 |
| The same on the wandering jet | 4.7, 4.9, 8.5 | 4.7, 5.8, 11.6 |
| 20 to 60%, 1.2 s: called, median in s | 92%, 8.4 | 92%, 11.1 |
| 20 to 60%, default wait | 92%, 6.2 | 92%, 8.7 |

Three tests of speed failed, and their limits stay as expected failures. Behind a dip, 15 of 20 twofold changes are called within 6 s, where it was 17, and the slowest takes 13 s in place of 10.

Measuring the times again also showed an older cost. On the recorded run, a jet's knob that declares no wait has its twofold changes called in a median of 9.6 s, and in 0.7.0 it was 2.0 s.
Such a knob now learns an upset on less evidence, and that run's own swings teach it one.

## Going on

[The record](../docs/reference/false-verdicts.txt) has the cases that were played. `python -m benchmarks.verdicts.false_verdicts --record` plays the others, which takes about 20 hours of a core.
Cases whose upsets outlast the wait come near 5% by their first moves, and only because a shift has 50.
