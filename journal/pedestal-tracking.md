# Comparing a pixel with its own past

## The problem

Three bugs of integrating detectors had resisted every cure that looked at one frame alone:
[N1320](bugs/N1320-drift-within-a-module.md) (a drift within a module hides weak spots), [N1154](bugs/N1154-drift-rounded-the-wrong-way.md) (a drift is rounded the wrong way in bright light)
and [N1521](bugs/N1521-a-step-of-the-pedestal-passes-for-a-ring.md) (a step of the pedestal passes for light). A pedestal changes slowly and photons do not, so the proposal was to use time:
track each pixel's pedestal for the search and the stored pixels alike, and judge light over many frames. Both had worked in models with sharp photons.

## The real frames

| Frames | From | Use |
|---|---|---|
| 4 and 5 lit frames of two MPCCDs, 10 ADU a photon | dials/data-files, `image_examples` | Shared charge. Their third moment is 0.46 to 0.54 of their mean |
| 4 lit frames of a CSPAD | dials/data-files, `thermolysin_cspad` | Photons that noise does not let one count. 12 ADU a photon is an estimate from the moments |
| 10 darks of a JUNGFRAU module | slsdetectorgroup/aare | Real noise of 0.07 photons. The whole module jumps by 0.05 from frame to frame |
| 3 frames of a PILATUS | dials/data-files, `thaumatin_grid` | Exact counts |

No long real series was to be had, and none with a real drift. So a series was made by shifting the real frames within tiles of 16 x 16 pixels, and drifts were added.

## Tracking the pedestal

**Following the fraction** moves each pixel's drift a tenth of the way to the nearest whole photon. The table is what it does to frames that have no drift, after 600 frames
(`python -m journal.experiments.pedestal_designs`).

| Frames | Photons a pixel | False drift | Stored pixels that change |
|---|---|---|---|
| JUNGFRAU darks, PILATUS | 0, 2.0 | none | none |
| MPCCD | 0.27 | 0.06 ± 0.03 | 0.3% |
| MPCCD | 0.81 | 0.11 ± 0.15 | 7.3% |
| CSPAD | 1.6 | 0.14 ± 0.59 | 44% |

Where charge is shared, values do not gather at whole photons. The drift then takes a random walk, and nothing brings it back. Stored pixels cannot be replaced, so this design is out.
Nor could any slow tracker replace the drift that each frame shows by itself, since the real JUNGFRAU's level jumps between frames.

**The lowest level** was built (`science/reduction/peaks/pedestal_tracker.py`). On a faint background, the lowest value to which a pixel keeps returning is that of no photon.

- It serves the search alone. While it is in force, a first pass with the calibration's own pedestal gives the row and the drifts of the stored pixels.
- Each measurement starts afresh, so it has no random walk, needs no file across restarts, and follows a sudden jump of several photons.
- Until a sample of 4,096 pixels shows an uneven drift, nothing else is done. It was set off by none of the five real series.
- The correction is folded into a copy of the pedestal, so the kernels have no new work for a pixel.

| Weak spots found, of 240 | No drift | A part 0.9 high | A part 0.6 low |
|---|---|---|---|
| JUNGFRAU darks with 0.01 photons, before | 226 | 109 | 122 |
| Now | 226 | 231 | 230 |
| MPCCD, before | 209 | 154 | 172 |
| Now | 209 | 208 | 208 |

Two variants were rejected by reasoning, and not built. Correcting only the pixels whose level is certain would leave a ragged border at the solvent ring, whose patches pass for spots.
So the correction fades out smoothly. Tiles with a drift each cannot follow a step that crosses them, as N1320's first attempts showed.

## Whole photons in bright light

Time is not needed here. The fault was a module's sample of 384 pixels, though the background's sample has thousands on each module. One whose phase shows a drift now uses them all.
One test replaces the two for a module and for the frame: any light leaves at least as many pixels empty as have one photon, divided by the mean. A stored frame still depends on itself alone.

| Brightest even background at which +0.6 is stored rightly, on 4 megapixels | Before | Now |
|---|---|---|
| One module of eight | 2 photons | 4 |
| All modules | 3 | 6 |

A drift of -0.4 was stored rightly up to 7 photons. On the real frames with shared charge, the share of stored pixels that differ from those without a drift moved by 2.3 points at most, in either direction.
That share is large with either rule, up to 60% at 3.9 photons, since such frames show no phase. They also get a small drift that was not added: it changed the rounding of 1.3% of an MPCCD's pixels, and 21% of the CSPAD's, whose own pedestal is unknown.

## Light

**Pooling the third moment** of `x1 - (x2 + x3) / 2` over 50 triples gave 0.0 to 2.2 standard errors on the real lit frames, since their spots decide its error.
With spots and each frame's mean left out, it gave 6 to 19, and -0.1 on the darks. But with every third frame dark it gave -36, 23 or 25, depending on which one. And it cannot say which of the frames are dark. So the tiles stay.

**A second look at the frame, against its three predecessors,** was built (`peaks/light.py`). It is taken only if the pixels differ less from their past than from each other.

1. The first version subtracted the lowest of three past values. A brighter past then gave a negative third moment that hid the light: after an attenuation, 9% of lit frames were dark, against 0.6%.
   The mean product of the three changes has no such bias.
2. It also let the profile deviate by a share of the steady variance. Then 20% of the steps still passed for light, and 30% of smooth rings beside a step for dark.
   Scaling each tile down to the noise of the changes lets the many tiles of a ring outvote the few of a step.

The table has a new seed, random steps of -0.9 to 1.5 photons, and light of 0.02 or 0.15 photons as a ring, as air scatter or even. The noise is the real JUNGFRAU's, and for steady darks also Gaussian.
"Pulses" are flickering, attenuated and alternating beams, and trains.

| Frames that are called dark | Before | Now |
|---|---|---|
| Dark, with a step | 47% | 93% |
| Dark between pulses, with a step | 48% | 92% |
| Lit, photons blurred by up to 0.35 pixels, with a step | 0.9% | 0.9% |
| Lit pulses, with a step | 0.8% | 1.1% |
| Lit, blurred by 0.7 pixels, with a step (without one: 66%, before and now) | 30% | 35% |
| Lit, blurred by 2 pixels, with a step (without one: 70%) | 33% | 86% |
| Lit, a ring of 0.5 photons without any photon noise, with a step | 1.7% | 8.3% |
| Anything without a step, or with one at a panel's border | | Within 0.7 points of before |
| Real darks with a step | 20% | 100% |
| Real lit frames with a step | 0% | 0% |

So faint light that is blurred far more than on any of the real detectors was mostly called dark already. A step used to save it by accident, and no longer does.
Dark frames with a step that still show beam to a verdict fell from 37% to 3%. A wrong guess: this was to be the whole cure. On real processes the step still passed for the jet's ring, which is followed before a row's light is cut. That ring is now cut first.

## Costs

On a busy machine, with the old and the new finder taking 150 turns each in one process, one raw JUNGFRAU frame a call:

| Frame | Old, µs | Change |
|---|---|---|
| 4 megapixels: blank, hit | 1,550, 7,400 | -0.6% ± 1.2, +0.2% ± 0.3 |
| 4 megapixels: faint, dark | 1,820, 1,490 | +2.0% ± 1.2, +1.3% ± 0.7 |
| 256 x 256: blank, faint, dark | 185, 176, 191 | +3.6%, +7.0%, +7.3%, which is 7 to 14 µs |

Separate processes of one build differed by more than this, so they could not settle it. The search's first compilation took 57.0 s, against 58.6 s without the change.

With a sixth of the rows 0.9 photons high, a faint blank of 4 megapixels took 55 ms before the correction, and 1.9 ms with it. Measuring it takes 24 looks at whole frames, and then holds one thread for about half a second.
The correction keeps a copy of the pedestal, 48 MB for three stages.

## What the tracker broke

A tester found that it made three things worse ([N2340](bugs/N2340-a-stale-correction-hides-weak-spots.md), [N2341](bugs/N2341-the-tracker-stops-measuring.md), [N2342](bugs/N2342-a-step-darkens-faint-light.md)).
`python -m journal.experiments.pedestal_regressions tracker` and `... light` make these tables, on synthetic frames.

**A correction is only a proposal.** Pixels of the background's sample are paired within a module and a radial bin. Each pair that the correction sets apart votes on whether the frame shows that difference.
If one module votes against it beyond chance, the frame is searched without it. The watch uses such pairs too, in place of the module's median. The slowing of the looks, and the wait for blanks, are deleted.

| Weak spots found, of 203 | Before | Now | Without the tracker |
|---|---|---|---|
| Just after a step of 0.9, -0.6 or 3.3 has gone | 122, 152, 73 | 203, 203, 203 | 203 |
| Just after one of two steps has gone | 154 | **65** | 65 |
| A step, with a hit in every frame | 64 | 206 | |
| False alarms for a blurred ring, of 4 | 4 | 0 | |

The second row is worse, for the seconds until the next measurement. A majority of all pairs might have kept the 154, but then nothing would promise that the tracker is never worse than none.
Choosing the pedestal that leaves the smaller variance was rejected by reasoning: the background's clipping hides a small, high step from the variance.
Without the slowing, a pedestal that never rests is measured every 5 s, which costs one thread of each lane about a quarter of its time. That cost is estimated from the figures above.

**A tile with a step has no say in the profile.** It used to be scaled down, with an allowance that also hid light. Now a tile is left out if its pixels vary about a straight radial line by more than their changes explain.
The undone fix of N1521 left out tiles too, but by their neighbours' differences, which blurred light lowers. Blurred light still follows the line.

Making the table again showed an older fault, which the first one had missed: a low step makes the background negative, and that counted as dark.

| Frames called dark, in %, of 90 | No step | A high step: before, now | A low step: before, now |
|---|---|---|---|
| Dark, the worst of four series | 100 | 93, 97 | 100, 97 |
| Sharp ring of 0.02 photons | 0 | 7, 7 | 100, 2 |
| Sharp ring of 0.15 | 0 | 2, 2 | 83, 0 |
| Ring of 0.15, blurred by 0.7 pixels | 13 | 12, 12 | 83, 9 |
| Ring of 0.15, blurred by 2 | 32 | 76, 51 | 84, 41 |
| Air scatter of 0.15, blurred by 2 | 4 | 51, 19 | 69, 13 |
| Even light of 0.15, blurred by 2 | 76 | 92, 88 | 93, 73 |

The first cure for low steps gave each frame a lower bound on its photons, from the third moment. It left the sharp ring of 0.02 at 21%, and the ring that is blurred by 0.7 at 73%.
Judging a level below zero like one above it is simpler, and did better.

Light that is blurred by 2 pixels is still called dark more often with a step than without. A test of the tiles' radial slopes would be more sensitive than that of the shells' means. It was not built, since a sloping pedestal would pass it sooner too.
