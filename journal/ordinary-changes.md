# Ordinary changes get a verdict, and fears must not fade

## The problem

On 10% over 0.5 s, in shifts of 50 moves with nothing declared, 93% of changes of 1.3 times and 34% of 1.5 times were never called after the tenth move.
Of twofold ones 5.8% took over 3 s. No move without effect was called there, so the 5% was going unused.

## Method

Each look of about 4,500 moves was recorded as the density of its estimate under each fear and each kind of change. Any weights could then be tried at once.
The record is of the hit rate alone, with 240 to 360 changes and 300 first moves a cell. Seeds 11, 12, 21 and 22 were used for tuning. Seed 835561 was kept for the final sweep.

| By itself | Twofold later than 3 s | 1.5; 1.3 times called | Drifting, unwaited, later than 5 s | False: first rough and slow; first dip of 3 s |
|---|---|---|---|---|
| As it was | 1.9% | 79%; 19% | 12.7% | 3.3%; 1.0% |
| No weight on twofold | 11.7% | 100%; 82% | 23.1% | 4.0%; 0.3% |
| A quarter of the weight on ordinary changes | 1.7% | 99%; 68% | 10.7% | 3.3%; 1.3% |
| A tenth of the fears | 0 | 97%; 42% | 7.7% | 8.3%; 18.7% |
| No fear of a rough, slow jet | 0.8% | 94%; 31% | 8.6% | 8.3%; 1.0% |
| No fear of a decay over 3 s | 1.1% | 84%; 24% | 10.9% | 4.0%; 3.3% |
| No fear of a hold of 2 s | 1.9% | 82%; 21% | 11.2% | 3.7%; 4.7% |
| No fear of a jet that turns rough at its own pace | 1.9% | 79%; 19% | 12.1% | 3.3%; 1.0% |

The whole rule on another seed had 5.6% of twofold changes late where the record had 1.7%. The densities agreed when compared, and the cause was not found.

## What was taken

- **13% of the weight lies on ordinary changes**, from 4%. A quarter called more of them, but made a twofold and a tenfold change of two tests late.
- **Fears faded** ([taken out again](#why-the-fading-was-taken-out)) as (5 / n)² after n calm moves in a row, down to a tenth. That took late twofold changes from 5.6% to 0.6% of 540. The count is the shift's, not a knob's.
  The price is that the first surprise after 20 calm moves is called 16 to 26% of the time. It is one move in over twenty, and restores the fears.
- **Five calm moves earn a knob's trust**, not ten. Move 6 alone is a first upset with a chance of up to 6.7%, but under 3% of any shift's moves are.
- **Yield is not asked to rule out the fears again** once the hit rate has, unless the indexing rate went the other way. Its gain was not measured by itself.
- **A smooth return that a longer look no longer shows is forgotten.** Waits in vain on 38% over 18 s went from 28% to 25%, which is within the noise. False verdicts rose by 0.1 point at most.
- **One fear of a rough jet**, for every jet, in place of two. A first move from 30% to 50% over 3 s is called 15 times in 300, against 17. On 30% over 0.5 s, 38% of 150 twofold changes are later than 5 s, against 31%.
- **Smooth returns from 1.2 s on are learnt**, not from 2.5 s. The final sweep found 12.8% false on a jet that sinks to half by 0.7 s. The old rule had the fault too (7 in 150, against 10).
  Then 0 of 540 were false. The false shares in docs/reference/verdicts.md are from before this change, which only adds waits.
  Afterwards, still with fading, on seeds 904417 and 904418 with fewer looks: 99.8% of 450 twofold changes in 3 s, 97% of 225 of 1.5 times and 72% of 900 of 1.3 times in the stay, and 81% of 450 in 5 s on the drifting jet.
- The shares added up to 5.25% with the tags. Yield alone and the tags now have 0.125% each.

## What failed

| Attempt | Result |
|---|---|
| Fading on any jet | On drifting jets a knob with some smooth upsets gave 5.2% and 6.1% false, against 3.3% and 4.6%. A stay there cannot show an upset, so it now earns nothing |
| Restoring the fears at each return as well | Still 4.3% and 5.3% |
| Judging returns by their mean chance; by a Poisson tail | Waits in vain on 38% over 18 s fell from 11% to 4%; 2.5%. But 78%; 91% of idle moves of a mixed knob went without a wait, against 62%, and that jet is near 5% already |

So 90% in 5 s on the drifting jet stays missed. Sham moves are not used: they show what the jet does alone, and the time goes to what a move may do.

## Why the fading was taken out

The argument for it was that a surprise after n calm moves is one move in n + 1. But the 5% is a share of the moves *without effect*, and real changes counted as calm.
So a shift of mostly real changes lulls the verdict, and its few other moves may all be surprises. The sweep had no such shift on a calm jet.

These are on 8% over 0.4 s, with stays of 12 s, twofold real changes, nothing declared, and the same jets for both rules. Rough is 30% over 3 s. A dip comes back over 2 to 4 s.

| Shift | Moves without effect | False with fading | Without |
|---|---|---|---|
| 17 real changes and a rough move, three times; 4 kHz | 150 | **10.0%** | 1.3% |
| The same with a dip to 55% | 150 | 2.0% | 0 |
| 14 real changes, then three rough moves; 2 kHz | 240 | **6.2%** | 1.2% |
| The same with dips | 240 | 4.2%; **9 of 80** first ones | 0.4% |
| 24 real changes, then four halvings that come back over 3 s; 10 kHz | 240 | 2.5%; **6 of 60** first ones | 0 |

| The cost, at 10 kHz after the first five moves | With fading (1,035 each, seed 835561) | Without (360 each, seed 640217) |
|---|---|---|
| Twofold: median; in 3 s | 1.4 s; 99.6% | 2.0 s; 95.6% |
| 1.5 times: median; in the stay | 3.9 s; 98% | 7.7 s; 92% |
| 1.3 times: median; in the stay | 7.7 s; 73% | 13.4 s; 52% |

Counting only calm moves without effect would mend the argument. It was not tried: it gains nothing in a shift of real changes, which is where the time matters.

Without fading, moves 8 and 13 of a shift of otherwise real changes at 10 kHz were called as follows, of 200 each: a dip to 74% over 3 s, 0; over 3 to 10 s, 2%;
20% over 3 s, 2.5%; 30% over 3 s, 4%. A dip to 60% that *holds* for 1.5 to 2.2 s got 9%. That outlasts the wait of a trusted knob, and has the same flaw in its bound:
first upsets are at most 2.6% of all moves (1.6% if trust took ten moves), but 5.2% of those without effect if half of the moves are real. No count mends that for every shift.

## A burst taught a wait for 22 moves

The first drill on real processes (2.5 kHz, stays of 7 s, seed 640218) called its first five twofold changes and none of the other 15. Late in the fifth stay, a look
had seen the jump go back in a step at 5.2 s. The step was never confirmed, but an account with a step outranked all later ones, so the knob waited 7 s from then on.
The benchmark hides this, since it stops looking a second after a call, while a ledger looks 20 times a second. Now only a step that has lasted 1.5 s outranks a longer look.

## Ten moves to trust a knob, not five

With five, dips that hold for about 2 s at two of a knob's moves got 9% of 200 false verdicts. By calculation the worst case is 5.2% with five and 3.2% with ten, if half of
the moves are real. The 5% outranks the time, so it is ten again. On seed 771203 it costs this:

| | Moves 11 to 50 | Moves 6 to 50 |
|---|---|---|
| Twofold in 3 s | 95.6% | 85.0% |
| Twofold on 38% over 18 s, in 5 s | 86.5% | 76.9% |
| 1.5 times in the stay; median | 93.1%; 6.7 s | 91.4%; 7.7 s |
| 1.3 times in the stay | 64.4% | 59.4% |

The benchmark's first look after a wait of 4.5 s is at 5.08 s, where a ledger has one at about 4.75 s. So it understates the second column's share in 5 s.
The yield's shares equalled the hit rate's in every row, so [its wider upper limit](yield-from-few-hits.md) costs no time here.

Not tried: the weight on ordinary changes is centred on zero, so a third of it lies on changes too small to call. Centred on 0.35 it would, by calculation, give 1.5 to 2.5 times the odds at 1.3 to 1.5 times.
It would also call small dips sooner, and two jets stand at 5% already.
