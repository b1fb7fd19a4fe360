# Smooth upsets among real changes, and the level that an upset leaves

## The problems

1. A knob that wrongly declares `upset_s = 1.2`, and upsets the jet smoothly at only some moves, got 8% false verdicts ([before](upsets-by-knob.md)). The guess was that a shift's first upset,
   which nobody can know, made most of them. It did not. Of 44 false verdicts in four such cases, 13 were a shift's first upset, 30 came later with no wait learnt, and 1 came in spite of a wait.
   Once a smooth upset has worn off, the filters take it for wander. Their level at the move then shows a small jump or none, so the jump that had been called was never seen to go back.
2. A call had to hold on the level during the upset too, so a change that showed only afterwards was never called, and the explanation blamed the jet.

## Learning the upsets

Moves were recorded once with the memory switched off, at 2 kHz in 36 shifts of 24, and rules were tried on the record, which takes seconds. Half of the moves are twofold changes, and half of the others make the upset.
A move without effect counts as false if it was called and the rule had learnt no wait. The last column is the cost: the share of moves that wait, on 38% over 18 s with no upsets at all.

| Rule | Back over 6 s | A ramp of 8 s | Over 6 s, on 16% over 29 s | Over 3 s, on 38% over 18 s | Waits in vain |
|---|---|---|---|---|---|
| As it was | 7.5% | 8.3% | | 5.5% | 8% |
| **The jump is the plain mean of the first 2.5 s**, and nothing else changed | 4.2% | 3.4% | 6.2% | 4.6% | 10% |
| The same, from 1.2 to 2.5 s | 4.9% | 4.2% | 8.3% | 5.3% | 10% |
| With the first 2.5 s, as in all rows below: every return counts. No rule that learns from returns does better | 3.7% | 2.9% | 2.3% | 1.5% | 70% |
| A jump has gone back at a half, not two thirds | 4.2% | 4.2% | 5.5% | 4.0% | 8% |
| A return is 2.5 times the other stays' swings | 3.7% | 2.9% | 4.1% | 4.6% | 31% |
| The jet makes as many returns with a Poisson chance under 20% | 4.0% | 3.2% | 4.6% | 5.7%* | 14% |
| **The returns exceed those that the jet would make by 0.75** | 4.0% | 3.2% | 4.6% | 4.4%* | 17% |

\* On 110 shifts, and without smooth returns in the first 2.5 s. Those are left to the filters, so that a dip of 1 s makes nobody wait. Counting them gave 4.8% for the Poisson rule.

The Poisson rule was built first. A fresh seed then gave it 16 false in 225 on the strongly drifting jet, as many as before. The count that replaced it is simpler too.
It stands for three older terms: a return faster than drift, two steps, and a quarter of the jumps.

## The level after an upset

| Option | Result |
|---|---|
| Treat the whole wait as part of the move, as `lag_s` does | Not built. A drift of 38% over 18 s moves by about 0.35 in 7.5 s, so an undeclared knob would get hardly any verdict there |
| **Take the later level, and reach towards the earlier only as far as the jet can go by itself** | Taken, where the two differ by more than that and their errors. Otherwise nothing changes |

A step of the jet during the wait can now pass for the move's effect, until the shift has shown that this jet steps. That is the likely cause of the rise on the jet with two levels below.
Steps that end an upset without any jump before them still count as the jet's, so a knob that does just that again and again is called only at first. The explanation then names both causes.

## Before and after

In virtual time, on the same moves. The mixed knobs are those of `python -m benchmarks.verdicts odd-trust --only mixed`, with seed 472903, which was first used after the rules were fixed. Their real changes were played unwatched.

| False verdicts of a mixed knob | Moves without effect | Before | After |
|---|---|---|---|
| Back over 6 s, at half of them; at a quarter | 252; 249 | 5.2%; 6.0% | 1.2%; 3.6% |
| A ramp of 8 s; sinks by 1.5 s | 226; 234 | 7.5%; 5.1% | 3.1%; 3.4% |
| Back over 6 s, on 16% over 29 s | 235 | 11.1% | 4.7% |
| Back over 3 s, on 38% over 18 s | 520 | 5.0% | 3.8% |
| All | 1,716 | 6.4% | 3.4% |

On seed 660217 the old rule had 8.3% of 1,411. The other figures are from that seed, and the first two rows below from both. These jets ran at 2 kHz.

| False verdicts | Moves | Before | After |
|---|---|---|---|
| Undeclared: two levels, a flip in 15 s | 700 | 22 | 27 |
| Undeclared: on or off for each 0.1 s | 336 | 1 | 3 |
| Undeclared: bursts; a nozzle that clogs | 112 each | 0; 1 | 1; 1 |
| Undeclared: halved for 1 to 3 s; 30% over 3 s afresh; halved on 38% over 18 s | 112 each | 0 | 0 |
| Undeclared: the first move to roughen and slow the jet | 100 | 3 | 3 |
| Two levels, a flip in 15 s; back over 3 s on 38% over 18 s | 140; 100 | 1; 0 | 1; 0 |

| Twofold changes, at 10 kHz | Changes | Median, s | Later than 5 s | Never |
|---|---|---|---|---|
| 10% over 0.5 s; undeclared; behind a dip of 1 s | 168; 84; 168 | 2.0; 5.1; 1.7, unchanged | Unchanged | Unchanged |
| 38% over 18 s | 336 | 1.43, then 1.48 | 21%, then 25% | 15%, then 19% |
| The same, undeclared | 84 | 6.7, unchanged | 80%, unchanged | 33%, then 39% |
| 16% over 29 s and 10% over 0.5 s, with steps | 168 | 2.2, unchanged | 18%, then 20% | 5.4%, then 6.5% |

A mixed knob's real changes now wait too: a median of 9 to 10 s, where two of four such cases had 3 s.

## What is left

A shift's first upset is still called about three times in ten, so a much shorter shift can exceed 5%. The wait holds for both directions, though the upsets that taught it had only one.
