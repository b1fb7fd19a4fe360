# Finding the jet and holding it

**Problem.** A jet drifts, and a person chased it by reading verdicts. [The manual](../docs/how-to/tune.md) has the main figures. All here are from `benchmarks/verdicts/tune.py`, in virtual time.

## Choices

- **A tune is a trial.** It has the same record, store, permit and runner, so there is one answer to "who may move". Unlike a trial it needs no client, and a successor resumes it.
  For that the record holds the number of the newest move before it is sent, which the successor withdraws, and the last epoch that was checked, so that memory stays flat.
- **One particle filter for search, hold, two knobs and `find_best`.** A grid over centre, width and the ring's offset would not reach two knobs, and was not built.
- **The ring has a peak of its own.** It tells how the jet moves, and the crystals tell how far their peak is from it. The ledger keeps 8 s of rings apart from its entries, so no stored format changes.
- **Upsets are fitted, not waited out.** A wait of 1.2 s would more than double the time of each step of a search.

## What each change gained

Shares with the ring, for an optimum that is still / walks and jumps / does so twice as fast. 24 design seeds, so differences under about 0.5 are noise. Each row is one change to the base above it.

| Change | Shares, % | Kept |
|---|---|---|
| **First base** | 96.2 / 90.6 / 86.7 | |
| The ring's noise is at least 2%, not 0.5% | 96.1 / 91.8 / 87.8 | 1.5% |
| The walk may be as slow as 0.004 widths, not 0.012 | 96.9 / 91.4 / 87.3 | Yes |
| `MISFIT` 0.07, not 0.15 | 96.3 / 91.4 / 86.5 | 0.1 |
| `PATIENCE` 1.2, or 3, not 2 | 96.0 / 91.6 / 87.2, or 95.5 / 90.6 / 86.9 | 1.4 |
| **Second base** | 96.9 / 91.7 / 87.3 | |
| A move may miss by a tenth | 96.8 / 92.6 / 87.7 | Yes |
| Spreading the centres at every resampling | 96.2 / 91.5 / 87.1 | Only after a collapse |
| **Third base** | 96.8 / 92.3 / 88.4 | |
| Least step of 0.12 widths, not 0.2 | 96.8 / 92.6 / 88.5 | 0.13 |
| Readings of 0.6 s, not 0.4 | 96.9 / 92.4 / 87.0 | No |

**Wrong guesses.** A search that left each place after 0.2 s missed weak peaks without a ring: a still jet gave 79%, and 93% once it stayed at promising places. A fit to one flank was sure and wrong,
so a hold reads both flanks after a search. Doing so after each jump too cost 0.3. Doing it after 5 s, not 0.5, made nine in ten finds take 7.8 s, not 4.6. That last change was made after
the measuring seeds had missed the aim of 8 s with 9.6, and gave 7.4 s. After the next section's changes they give 9.0 s, which misses the aim.

## A jet that stops or starts during a search

The fit has no state for a jet that is off, so it takes dark readings for a flank, and becomes narrow, sure and wrong. On real processes a hold sat for 50 s at 17% of the best, with limits of 0.5 µm.
Of 24 model runs with the ring, at 200 Hz or 1 kHz, these ended under 80% of the best, or found a peak where there was none:

| Case | Before | Change | After |
|---|---|---|---|
| A tune: the jet is off for 3 s / starts late / stops for good | 8 / 14 / 13 | Two searches must agree | 0 / 0 / 0 |
| A tune of a knob that does nothing, and the jet is off for 2 s | 21 | The same | 0 |
| A hold, about 50 s after its jet was off for 4 to 17 s | 19 | Later, read any flank that was not read near the peak | 8 |
| | | Also change to a fit of the readings since the search | 0, but one weak jet fell from 89% to 69% |
| | | Change only if that fit disagrees | 1 |
| | | Read both flanks again first, always (kept) | 0 |

A tune without `--hold` now takes twice as long: 10/12 s with the ring, and 27/44 s without. A hold loses about 0.3 points over 600 s. A state for "off" in the filter might cost nothing, and was not tried.
A search without a ring that began on the peak stayed near it, and reported none in 2 of 24 runs. It now goes far from a place that is promising but not sure.

## The limits of a hold

A hold stated the middle 90% of its particles as the limits of the best value. After a jump they were seen to be too narrow, and the first guess was that jumps were the cause. Counting them
against the truth after every reading showed that they were too narrow at any time. These are 24 design seeds with the ring, for a walk that jumps every 60 s / a jet that is off for 10 s:

| Limits | Right, % | Median half width, µm |
|---|---|---|
| The middle 90% | 71 / 60 | 1.1 |
| The middle 98% | 87 / 70 | 1.6 |
| Twice as far from the median | 94 / 75 | 2.2 |
| 0.15 widths further out; 0.3 widths | 89 / 73; 96 / 77 | 1.7; 2.3 |
| The middle 90%, and none until the fit is checked or after a dim reading | 70 / 69 | |
| The same, 0.3 widths further out; 0.5 widths | 97 / 97; 99 / 100 | |

No margin helps a fit that a dark jet has misled: until its check, it is right half the time. So it has no limits until then, nor while a hold searches or rests, when the old ones used to stay on show.
The margin is 0.4 widths, since without a ring 0.3 was right only 89% of the time from 2 to 5 s after a jump. It changes no move. On 24 fresh seeds (`limits --first 5200`), limits that were stated were right this often.
In brackets are all readings up to 2, 5 and 20 s after a jump, where no limits count as right.

| Case | With the ring | Without | Stated |
|---|---|---|---|
| Walks, and jumps every 60 s | 97% (81 / 96 / 98) | 98% (75 / 89 / 98) | 90 to 93% of the time |
| Only jumps | 99% (83 / 98 / 98) | 98% (77 / 91 / 98) | 92 to 93% |
| Twice as fast | 96% (84 / 96 / 96) | 93% (77 / 91 / 95) | 92% |
| Off for 10 s of 90 | 100% | 100% | 41 to 48% |

## Other cases

These are from before the last change under "Wrong guesses", and those of the section above. Times are median / nine in ten. Without `--hold`, from three widths away, 48 runs:

| Case | With the ring | Without |
|---|---|---|
| without hold | ends in 6/7 s, 48 found, at 99.8% (worst 96%) | ends in 14/18 s, 48 found, at 99.4% (worst 95%) |
| range of 100 widths | ends in 13/18 s, 48 found, at 99.0% (worst 87%) | ends in 22/35 s, 48 found, at 99.4% (worst 97%) |
| 500 Hz | ends in 12/22 s, 48 found, at 99.6% (worst 97%) | ends in 36/79 s, 43 found, at 99.2% (worst 94%) |
| ring one width off | ends in 9/15 s, 48 found, at 99.1% (worst 92%) | ends in 14/18 s, 48 found, at 99.4% (worst 95%) |
| moves halve the yield | ends in 6/8 s, 48 found, at 99.8% (worst 96%) | ends in 14/24 s, 48 found, at 99.4% (worst 97%) |
| wide peak | ends in 7/13 s, 48 found, at 99.7% (worst 96%) | ends in 17/50 s, 45 found, at 98.1% (worst 76%) |
| two knobs | ends in 25/30 s, 48 found, at 99.7% (worst 96%) | ends in 28/61 s, 48 found, at 98.9% (worst 94%) |
| no peak | ends in 27/27 s, 0 found | ends in 27/27 s, 0 found |

Holding an optimum that walks and jumps, 12 runs. At 500 Hz without a ring, the weakest jets give 6 indexed frames a second, and some are never found.

| Case | With the ring | Without |
|---|---|---|
| width 2 | 92.0% (worst 88%), 4 moves/min | 89.2% (worst 87%), 6 moves/min |
| width 10 | 92.3% (worst 85%), 4 moves/min | 89.3% (worst 85%), 7 moves/min |
| flat top | 93.5% (worst 90%), 4 moves/min | 90.8% (worst 87%), 8 moves/min |
| pointed | 84.8% (worst 82%), 4 moves/min | 79.1% (worst 76%), 7 moves/min |
| one flank twice as wide | 92.8% (worst 87%), 3 moves/min | 88.6% (worst 80%), 6 moves/min |
| backlash of 1 | 91.3% (worst 87%), 4 moves/min | 88.1% (worst 83%), 7 moves/min |
| 500 Hz | 92.1% (worst 88%), 4 moves/min | 71.2% (worst 6%), 9 moves/min |
| moves halve the yield | 90.0% (worst 87%), 3 moves/min | 85.7% (worst 82%), 4 moves/min |
| moves take 2 s | 83.1% (worst 70%), 2 moves/min | 78.2% (worst 69%), 3 moves/min |
| ring one width off | 90.5% (worst 82%), 4 moves/min | 89.1% (worst 87%), 7 moves/min |
| ring drifts by 38% | 91.0% (worst 88%), 5 moves/min | 89.1% (worst 87%), 7 moves/min |
| rough, drops out | 86.5% (worst 58%), 5 moves/min | 84.2% (worst 81%), 9 moves/min |
| two knobs | 76.9% (worst 60%), 9 moves/min | 73.8% (worst 55%), 13 moves/min |

## On real processes

`scenarios/hold-the-jet.toml` ran once, before the same changes, on an AMD EPYC whose 32 cores had a load of 45 to 50. The hold went on through the deaths of its API process and of the agent, and passed its checks.
It kept 87.8% over 240 s, the search from three widths away included. The drill failed its freshness check, with 93% against 99%. Its first 60 s, with the faults moved forward, passed every check earlier on four cores of their own.

## Both flanks after a jump

With three jumps within 20 s, a hold read one flank, fitted a width of 2.5 µm for 4, and sat for over 30 s at 83% of the best, with confirmed limits that missed the peak.
These rules were tried for whenever a hold expects under 60% of the best:

| Rule | Not at the peak 40 s after a jump | Under 90% of the best, 50 s after the jet was off |
|---|---|---|
| None | 3 of 25 | 0 of 60; 9 of 120 |
| Read both flanks again | 0 of 25 | 3 of 60 |
| The same, but only once the recheck is due | 1 of 25 | 3 of 60 |
| Both flanks, with `MANY` particles (kept) | 0 of 23 | 3 of 60; 11 of 120 |
| Begin a second fit, as after a search | 0 of 25 | 16 of 60; 37 of 120 |

The last column may count a visit to a flank. With a jump every 60 s, the second row also cost about a point: 92.2% became 90.9% with the ring, and 87.4% became 86.4% without.
The first 60 seeds misled: on 120 the kept rule is about as good as none after a stop. Under either, a few of the 120 ended with under 15%, for [another reason](#the-jets-return-taken-for-a-peak).
On the fastest walk it keeps 86.1% and 81.3% (12 runs), against 88.3% and 83.3% (48 runs), and on the others about the same. Right limits outrank that. The other figures on this page are from before.

Limits just after a jump were left as they are. In the first 0.25 s they are right 51% of the time with the ring and 27% without, since hardly a frame shows the jump yet. Over the first 2 s it is 84% and 72%,
and over all times 95%. For 90% in those 2 s they would have to be nearly twice as wide at all times: 2 µm more on 2.6, or 3 on 3.3.
Over all times, in 12 runs each, they were right for 96% with two knobs, 95% on a pointed peak, 91% on a lopsided one, and 75% for the middle of a flat top.

## The jet's return taken for a peak

Three of 120 holds gave 3% of the best 50 s after a stop of 10 s. The guess was that they had used up their moves. Their traces showed otherwise: the jet came back during the search, the step
from nothing to the floor of the curve was fitted as a narrow peak, and the hold then crept along that floor. It had also forgotten its last good value.

Now a hold whose search ends at under half of the yield that it lost goes back to that value and searches once more. The second answer is taken, so a jet that has come back weaker is still held.
The first try asked for a tenth, and cured none of the three, since their fits expected 19 to 27%. It took the share with the ring from 50% to 74%.

| Seeds 9100 to 9219, 70 s, jet off from 10 to 20 s (AMD EPYC) | With the ring: before; after | Without |
|---|---|---|
| Share of the best over the run | 47%; 77% | 61%; 69% |
| Runs that end under 15% of the best | 8; 1 | 1; 1 |
| Under 90%, which counts visits to a flank | 16; 3 | 25; 20 |

The two that remain were not traced. With a jump every 15 s and no stop, the rule acted in none of 72 runs. Its cost for a jet that comes back both weaker and elsewhere, a second search, was not measured.
Its test first asked for 80% at the last instant. One seed had found the peak, but was then reading a flank at 69%. So it asks for half over the whole run, where the three had 10 to 15%.
Both were traced later, and the test asks for its 80% again: see [N661](bugs/N661-hold-stayed-on-the-floor.md).

## The figures of release 0.7.0

Shares of the indexed frames that a knob always at the optimum would give, in a model: 10 kHz, a jet 4 µm wide whose yield drifts by 38%, and moves that lose 0.35 s. The optimum's drift is assumed, not measured.
`python -m benchmarks.verdicts.tune table --runs 12` gives them, and `find --runs 48` the times.

| The optimum | With the ring | Without |
|---|---|---|
| Is three widths away: found in (median / nine in ten) | 3.2 / 9.6 s | 4.0 / 8.8 s |
| Stands still | 97% | 93% |
| Walks 0.25 µm/√s, and jumps one to two widths every 120 s | 92% | 88% |
| Walks twice as fast, and jumps every 60 s | 86% | 81% |
