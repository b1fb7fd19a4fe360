# A trial waits for its knob's upset time

The trust that trials learnt from onsets has since been [deleted](bugs/N650-trials-trusted-a-knob-that-seemed-calm.md).

## The problem

An upset that follows the moves in one direction belongs to a setting, so a trial's coins prove it as they would a change. [Late pairs](quick-trials.md#an-upset-in-one-direction) cured that in part.
Quick trials of a knob that declared up to 1.2 s had none, and no trial used what verdicts had learnt. So a known upset of 6 s decided trials, and a knob known to be calm paid a minute for each.

## Options

All figures are of quick trials in virtual time (`benchmarks.verdicts.trials`, AMD EPYC), 120 a cell, on seeds 11 and 12. "Wrong" is between equal settings, with an upset at one of them.

**Only wait for the time that verdicts use.** That was the first guess, and it fails twice.

- Verdicts never learn an upset that is under 30% or wears off within 1.2 s, since it cannot mislead them. A trial that does not wait is wrong in 100% with either kind.
- A smooth upset has no end. A trial adds up many moves, and finds what is left of it: see the first column below.

**Also ask whether the difference is fading.** The frames of the waits cost nothing to read. The answer must hold if the ratio goes on to change by `FURTHER_FADING` times what it changed from the waits to the stays.

| `FURTHER_FADING` | 0 | 3 | 6 (kept) | 10 |
|---|---|---|---|---|
| Wrong: halved, back over 1 s, after a wait of 1.2 s | 61% | 5.0% | 1.7% | 1.7% |
| Over 3 s, after 1.2 s (a wrong declaration) | 100% | 57% | 26% | 14% |
| Over 3 s, after 3.2 s | 53% | 0.8% | 0 | 0 |
| Over 6 s, after 3.2 s | 96% | 19% | 1.7% | 0 |
| A real 20% is named in 120 s, after 1.2 s; after 3.2 s | 98%; 96% | 96%; 89% | 90%; 84% | 87%; 74% |

**Learn small upsets from many moves.** A trial that does not wait has no such frames, and in 14 s its own stays cannot tell 20% that lasts from 20% that wears off in 2 s. But each ordinary move shows its
*onset*: the first half second against the time from 3.2 s on. Only the difference between the two directions matters. The trial skips its waits if that is surely under 0.15 in log yield, and its answer must exceed the bound.
The constants of this rule (0.5 s, 2.5 errors, 0.15) were reckoned from a calm jet's noise, and no others were tried.

With the onsets' difference taken as it was, an upset of 10% over 2 s still misled 9.3% of 300 trials, and a real 20% took a median of 12.3 s. With 1.5 times the difference, on another seed, these were 5.0% and 14.7 s.
The 5% outranks the target of 14 s, so that was kept. The benchmark models the onsets from the same counts as a trial's stays; it does not run the ledger.

## Against late pairs

[The manual](../docs/how-to/trials.md#how-long-a-trial-takes) has today's figures. Late pairs took 66 s for a quick 20% whatever the shift had shown, and called 43% in an ordinary trial. So a knob that has shown itself calm is now over four times as quick.
One that has not is slower: 74 s, and only 20% called. Late pairs were dropped all the same. Their test was a model where the coins are exact, they could not find a change that an upset had hidden, and keeping them meant two rules.
They are in commit 30027706.

Not tried: beginning without waits on a rough jet, and waiting only if the answer is within the bound. A twofold change on 38% over 18 s takes 69 s, and could take a fraction of that.

## When a knob counts as calm

Moved from the manual, as it stood before release 0.5.0.

A knob is calm if verdicts trust it, and its stays begin alike after upward and downward moves. That takes at least five stays of 4.5 s in each direction, whose first half seconds
surely differ by under 16% in yield. An answer must then be larger than the difference that they leave possible.
After a wait, it must instead not be fading: the stays must show six sevenths of the difference that the waits showed. Otherwise the trial stays undecided, and says why.

Between equal settings, with an undeclared one-way upset of 5 to 50%, at most 2% of quick trials named a setting. It was about 5% if the upset was of 10% or less after 50 moves, or halved the yield and wore off over 6 s.
A jet of 38% over 18 s is too rough to show a knob to be calm.

## Two faults in the onsets

**An upset that builds up.** The onset was only the first half second, but a stay without a move, or a long one, lies later. An upset that sinks by 20% in 1.3 s has about the same
level then as after 3.2 s, so its knob passed for calm. The onset now has a second part, from 0.5 to 3.2 s, and the larger doubt counts.

| After 50 moves | One part (120 trials; the times as above) | Two parts (300) |
|---|---|---|
| Wrong: sinks by 20% in 1.3 s | 44% | 4.7%, and 3.3% on another seed |
| Wrong: down 20% from 0.5 to 2 s | 12% | 2.0% |
| A real 20%, median, motions of 0.1 s; 0.5 s | 14.7 s; 23.6 s | 16.1 s; 28.4 s |

The second column also has the larger `FURTHER_FADING` of the next section, which acts only on trials that wait.

**The noisiest account won.** Each look of each indexer gives an account of a move, and ties went to the larger tuple, so to the highest onset. The benchmark has one account a move, and could not show that.
On real processes (1 kHz, 30% hits, 3% wander, busy cores), 24 calm moves had onsets of +0.14 on average and up to +0.55, and left a doubt of 0.27: not calm. Now the onset with the most outcomes is kept.
The same run then left 0.07. A trial between equal settings stayed undecided, and one of 30% ended in 12 s.

## A declaration that is too short

The rule could also subtract some standard errors of the fade. These are the same 400 trials a cell, seed 31, with motions of 0.4 or 0.5 s.

| `FURTHER_FADING`; errors | 6; 0 | 8; 0 | 14; 0 | 6; 0.5 | 6; 1 | 6; 1.5 |
|---|---|---|---|---|---|---|
| Wrong after 1.2 s: halved, back over 3 s | 18% | 13% | 8.5% | 10% | 4.8% | 1.0% |
| Down 20%, back over 2 s | 18% | 17% | 15% | 13% | 6.8% | 4.0% |
| Wrong after 3.2 s: halved, back over 6 s | 6.8% | 5.0% | 1.8% | 2.0% | 0.2% | 0.2% |
| A real 20% is named, after 1.2 s; 3.2 s | 87%; 75% | 84%; 72% | 80%; 66% | 77%; 65% | 64%; 50% | 48%; 36% |

The only column that holds 5% takes half of the answers from everyone whose declaration is true, so it was not taken. But a knob that declares nothing has said nothing false, so the factor is now 10.
On a fresh seed the three wrong rows are then 7.3%, 13% and 1.7% of 300.

## A short declaration is no longer trusted

Nobody sees the tail of a smooth upset in one move, so an honest declaration is often too short. A trial now treats any length between 0 and 3.2 s as none: it waits 3.2 s until the knob's own onsets
show it calm, and then not at all. That leaves one rule where there were two. These are 300 quick trials a cell, on seed 880301.

| The knob declares 1.2 s | Trusted | Not trusted (kept) |
|---|---|---|
| Wrong: halved, back over 3 s | 9.7% | 0 |
| Wrong: down 20%, back over 2 s | 16% | 2.3% |
| The same, but it declares 0.3 s | 49% | 2.3% |
| No upset, a real 20%, motions of 0.1 s; 0.5 s: named in 120 s | 83%; 86% | 79%; 68% |
| Its median time | 41 s; 52 s | 74 s; 82 s |
| The same after 50 moves | 41 s; 52 s | 15 s; 29 s |
| No upset, twofold on 38% over 18 s | 33 s, 96% named | 69 s, 86% named |

Of 16 shapes of upset, 14 misled at most 3.3%. One that sinks by 20% in 1.3 s misled 6.0%, and 4.5% of 1,500 on another seed. The last is new, and is not cured: down 20%, back over 6 s.
Half of it is left after the wait, and it fades by little more than the noise of the ten pairs that fit in 120 s. Subtracting standard errors of the fade was tried again:

| Errors subtracted, after a wait of 3.2 s | 0 (kept) | 0.5 | 1 |
|---|---|---|---|
| Wrong: down 20%, back over 6 s (51% after 1.2 s) | 20% | 15% | 9.0% |
| Back over 15 s | 49% | 36% | 23% |
| A real 20% is named | 79% | 63% | 46% |

The slower an upset fades, the more it looks like a change, so each such rule has a slower upset that beats it. The manual gives this as a limit.
A declared 0 is still trusted until verdicts see an upset, since a knob such as the detector's distance cannot touch the jet.

## Whether a slow upset can be ruled out

These are 300 trials a cell between equal settings, on seed 550917. Each move to the old one makes a dip of 20%. Each cell is for a knob that has not moved; and one after 50 moves.

| Time constant | Quick: the new one is named | The old one is | Median measured ratio | Ordinary: a false verdict |
|---|---|---|---|---|
| 6 s | 12%; 14% | 0; 0 | 1.09 | 3.3%; 5.0% |
| 15 s | 39%; 56% | 0; 0 | 1.15; 1.17 | 7.0%; 29% |

"Gave more during this trial" was true each time, since the setting with the dip was never named. But it keeps a setting that is no better, and an ordinary trial's verdict is false.

No rule can exclude every such dip in 14 s. Take an observer who knows the jet (10% over 0.5 s, which is a variance of 0.01 s over the time watched), has no counting noise, and spends all 14 s on one stay.
By calculation, a lasting 20% differs from the most similar dip by 3.7, 1.8 and 0.9 standard errors, for time constants of 6, 15 and 30 s. At a risk of 5% that names 98%, 55% and 23% of real changes.
So a rule that trusts a model of the jet might handle 6 s; it was not built. One with coins has twelve stays in those 14 s, none much over a second after its move, when that dip still has 85% of its depth.
Making ordinary trials always wait would take 29% to 7%, which is still over 5%, and would at least halve a calm knob's true verdicts on 20%. It was not taken.

On real processes (1 kHz, 1.2 s declared, pauses of the store, ledger and API), a change of 2.6 times was named in 70 s once, and stayed undecided once.
The model withholds 2.3% of 600 such trials as possible upsets. Whether that was the cause is not known.

## Why 50 moves make a slow upset worse

The knob is wrongly learnt to be calm. An onset compares the first half second with the time from 3.2 to 6.4 s, by when a dip with a time constant of 15 s has lost only a quarter of its depth.
So a dip of 0.22 shows as 0.057, with a standard error of 0.038. By chance 26% of such knobs pass for calm, with a mean difference of 0.021 and a doubt of 0.13.
Their trials do not wait, see nearly the whole dip, and are false in 89%. The others wait, and are false in 7.2%, like a knob that has not moved.

Two cures were tried on ordinary trials after 50 moves, on seed 550917. Neither keeps to 5%, so neither was taken.

| | Today | The doubt doubled | Always wait, and subtract half an error of the fade |
|---|---|---|---|
| False: down 20%, 15 s (300 trials) | 29% | 11% | 6.0% |
| False: down 30%, 15 s (150) | 13% | 13% | 6.0% |
| False: down 30%, 30 s (100) | 34% | 34% | 10% |
| A real 20% on a calm jet is called in 120 s, motions of 0.1 s (60) | 60% | 20% | 22% |

A larger doubt only moves the fault to a deeper dip. The second cure is within noise of 5% at 15 s, but a slower dip beats it. It also costs two thirds of the true verdicts, and no verdict could come in under a minute.
Not tried: onsets that reach further than 6.4 s into the long stays of a shift, which would show such a dip at no cost to trials.
