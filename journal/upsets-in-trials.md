# A trial waits for its knob's upset time

## The problem

An upset that follows the moves in one direction belongs to a setting, so a trial's coins prove it as they would a change. [Late pairs](quick-trials.md#an-upset-in-one-direction) cured that in part.
Quick trials of a knob that declared up to 1.2 s had none, and no trial used what verdicts had learnt. So a known upset of 6 s decided trials, and a knob known to be calm paid a minute for each.

## Options

All figures are of quick trials in virtual time (`benchmarks.trials`, AMD EPYC), 120 a cell, on seeds 11 and 12. "Wrong" is between equal settings, with an upset at one of them.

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

[The manual](../docs/how-to/trials.md#upsets) has today's figures. Late pairs took 66 s for a quick 20% whatever the shift had shown, and called 43% in an ordinary trial. So a knob that has shown itself calm is now over four times as quick.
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
