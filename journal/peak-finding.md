# Finding peaks: a cheap scan, then an exact test

## The problem

A 2048 x 2048 frame had to cost about a millisecond on one core, calibration included, with no less recall than
peakfinder8. Reading the 8 MB frame alone takes 0.3 ms, and two float32 constants a pixel would add four times that.
So the design had to start from memory traffic. All times here are for one core of an AMD EPYC (Zen 5) that was shared
with other work, on JUNGFRAU words drawn from a pool larger than the cache.

## The statistic

peakfinder8 thresholds single pixels and then joins them. On a background of half a photon, a threshold low enough for weak
spots passes thousands of pixels, and each would cost a cache miss to check. We threshold the sum of 3 x 3 pixels instead,
against Poisson noise, and set the level from the number of false peaks allowed in a frame. That is close to a matched
filter, and it passes about 25 false candidates a frame, so that the second stage can afford exact constants, a local
background and three filter sizes.

It also finds more. OM's normal mode was given the best of ten settings that made at most one false peak a frame
(`python -m benchmarks.edge.peak_finding --om ... --rounds 20`: 240 new frames and 24,000 spots a case, on a machine with a load of
50 to 75 on 32 CPUs). Speed is against OM's fast mode with numpy calibration, in each round of 12 frames.

| Case | Recall, ours and OM's | False peaks in 240 frames, ours and OM's | Our ms a frame | Speed-up: worst round, median |
|---|---|---|---|---|
| Typical | 0.95, 0.85 | 9, 27 | 0.75 to 1.06 | 20, 23 |
| Weak | 0.53, 0.34 | 10, 23 | 0.69 to 0.86 | 26, 32 |
| Weak and sharp | 0.67, 0.52 | 6, 18 | 0.73 to 1.22 | 20, 30 |
| Weak and broad | 0.53, 0.31 | 8, 146 | 0.75 to 1.10 | 23, 29 |
| Ice rings | 0.75, 0.56 | 9, 24 | 1.08 to 1.60 | 13.6, 18 |
| Bright and polarised | 0.75, 0.57 | **11**, 9 | 1.55 to 2.42 | 13.7, 15.5 |
| So bright that half of the solvent ring switches gain | 0.81, 0.62 | **11**, 0 | 2.80 to 4.07 | **8.3**, 13.6 |
| Nearly empty | 0.65, 0.50 | 0, 62 | 0.75 to 1.06 | 26, 33 |

The default allows 12 false peaks in 240 frames, and we keep to that on every background. OM's fixed signal-to-noise ratio gets
stricter as the background rises, and pays in recall. The default was not lowered to win those two rows.

On thaumatin we find 484, 1,678 and 1 peaks, of which 477 and 1,638 lie on the lattice, in 3.0 ms against 24 for OM's fast mode
(six million 32-bit pixels, with nothing to calibrate). OM at SNR 6 also finds 1 in the
blank, and 302 and 1,207 on the lattice. At SNR 4 it reaches 480 and 1,713, with 92 peaks in the blank.

## False peaks on rings and bright frames

Twelve frames a case had shown 0 to 3 false peaks, which says nothing. A hundred showed 18 on ice rings and 12 on the bright
background, against the 5 allowed. Listing them showed two causes.

| Where they lay | Cause | Change | False peaks in the same 100 frames |
|---|---|---|---|
| On the crests of the rings | Pooling three bins lowered a crest of 1.6 pixels by most of a standard deviation | On a sharp feature, a bin that is higher than its pool keeps its own mean | 18 to 5, then 3 with the next change |
| On the bright background, anywhere | The local level comes from 56 pixels, and its own noise was not allowed for | A peak within one standard deviation of the bar must also clear the level of a rim of about 200 | 12 to 3 |

Together they cost 0.2 to 1 points of recall.

## Getting the scan to speed

| Step | Scan of one frame | What we learnt |
|---|---|---|
| Plain numba loops over rows | 2.3 to 2.4 ms | The assembly showed 16-bit pixels widened to 64 bits, and the 9-pixel rows of a patch were scalar |
| Explicit 16-lane vectors, all in one loop | 1.24 ms | The rare paths (gain switching, listing candidates) spilled registers in the common one |
| Two tight loops a row | 1.07 to 1.18 ms | We expected prefetching to overlap them. It did not: 0.65 and 0.3 ms simply added |
| One tight loop, rare paths after the row | 1.12 ms | No gain by itself. Reading 16 MB takes 0.64 ms |
| One byte of pedestal a pixel, and fewer tests in the loop | 0.76 to 0.88 ms | Rough constants suffice, because the scan only nominates |
| 32 lanes of 16 bits | 0.4 to 0.5 ms | The float loop took 0.6 ms from the cache too, so it had been bound by arithmetic |

We had expected 16-bit lanes to need a scale for each frame and a second scan for bright ones. They need neither: additions
saturate, a saturated sum is always marked, and only those are added up again in floats.

| Tried with 16-bit lanes | Outcome |
|---|---|
| Let a pixel that has switched gain saturate too | Simple, but 9 ms where a whole ring switches. Such rows are now mended, and marked again: 2.6 ms |
| Mend inside the main loop | 10 to 20% slower on ordinary frames, because the rare path spilled registers |
| Add neighbours by unaligned loads, a row behind | 0.69 ms a blank frame against 0.59 with AVX-512, but 0.89 against 1.01 with AVX2 alone. Not kept; a facility with only AVX2 would prefer it |
| Share the pedestal's pass between the frames of a block | Not built. With the pedestal held in the cache, a frame was only 3% quicker |
| Prefetch frames past the cache | 4% quicker on blanks. Not kept, since a hit is read again |
| One limit for each 4 columns of a band, not each 16 x 8 pixels | Kept. At 256 x 256 the solvent ring is steep across a tile, and many sums had to be checked singly |

The whole reducer on simulated frames, in microseconds a frame, alternating with the float version three times on a busy core:

| | Float lanes | Now | With AVX2 alone, one run each |
|---|---|---|---|
| 256 x 256, blank | 46 to 47 | 29 | 58, 43 |
| 256 x 256, 60% hits | 116 to 119 | 87 to 90 | 142, 122 |
| 2048 x 2048, blank | 950 to 980 | 570 to 600 | 1,700, 1,020 |
| 2048 x 2048, hit | 4,470 to 4,530 | 3,240 to 3,280 | 5,750, 4,150 |

Compiling takes 12 to 13 s, against 10.

The vectors are LLVM's portable ones, registered with numba in `science/simd.py`, so there is no native code to build. They also
cut the cost of measuring a peak from 2 to 0.7 microseconds, and the first compilation from 16 to 9 seconds.

## Mistakes

- Keeping only the highest sum of each run in a row made the candidate list four times shorter, but let the flanks of
  broad spots and slanted lines through. A test with spots 2.5 pixels wide gave 23 extra peaks for 300. Rejecting every
  candidate with a higher sum beside it then lost weak spots next to strong ones. It now also takes a brighter pixel.
  About one broad spot in a hundred is still found twice.
- Four of 66,000 simulated hits with about 12 spots were vetoed. Printing the patches showed two causes: a strong spot's
  flank outranked a weak summit, and a spot between two others looked like a streak. Flanks are now dropped first, and a
  compact spot skips the test for lines. The same frames then lost none.
- Measuring a peak became three times slower after a change that hardly ever ran. We blamed the new branch, then alignment. The time
  was in copying arguments: numba passes every field of every array in a tuple, about 200 here. The usual path is now inlined.
- A kernel that counts references called a step that does not and returns arrays, which corrupted the heap.
- numba's cache watches only a kernel's own file. `science/jit.py` adds the files of what it calls.

## Backgrounds that are not radial

Under a tape that dims half of a background of 2,500 photons by 15%, none of 100 strong spots was found. Each ring held two levels,
so its variance was fifteen times the photon noise, and the threshold followed it everywhere, outside the shadow too.

| Option | Outcome |
|---|---|
| Scale the radial profile by a coarse map, and keep the sieve | Not built. The profile comes from 48 pixels a ring, so a shadow puts ripples into it that no map removes |
| Compare every frame with its local surroundings | About 8 ms a frame of 2048 x 2048, against under 1 |
| Do so only for the frames that need it | Chosen |

A frame needs it if its rings vary by more than side-by-side pixels of the same sample do. Comparing with photon noise alone would
send every detector with several counts a photon down the slow path. A radial frame pays for one pass over the bins.

Spots ten times the local noise in height, 20 frames of 512 x 512 with 100 spots each:

| Background | Recall before | Now | False peaks a frame, now |
|---|---|---|---|
| Tape on 2,500 photons | 0.02 | 0.99 | 0.05 |
| Tape over a bright solvent ring | 0.37 | 0.99 | 0.1 |
| Shadow that passes 2%, on 1.5 to 7.5 photons | 0.79 | 0.99 | 0.25 |
| Threefold gradient | 0.08 | 1.00 | 0.15 |
| Beam stop's arm | 0.45 | 0.99 | 0 |
| Broad streak | 0.56 | 1.00 | 0.15 |
| 64 panels with gains of 0.7 to 1.4 | 0.26 | 0.93 | 2.0 |
| Strong ice rings, half in shadow | 0.67 | 0.89 | 2.0 |

The thaumatin frames give the same 484, 1,678 and 1 peaks as before. With 500 photons a pixel added they give 60 and 415. With a tape over
those photons, that fell to 15 and 199, and is now 58 and 425, of which all but one lie on the lattice. The blank stays empty.

The first version gave five or six false peaks a frame in the last two rows, and up to one on a single edge. We expected corners. Nearly all
lay one or two pixels inside the bright side of a straight edge, where a plane passes too low. A candidate must now also stand out from
the line that runs across the plane's slope. A thin wire hid weak spots all over the frame, because a few rings with a very high variance set the
scan's noise; a harmonic mean cured that.

The whole reducer on radial frames, old and new sharing one core of an AMD EPYC on a busy machine, in CPU time, three times:

| Microseconds a frame, the best of 15 rounds | Before | Now |
|---|---|---|
| 2048 x 2048, 2% hits | 873 to 950 | 897 to 972 |
| 256 x 256, 2% hits | 59 to 63 | 63 to 66 |
| 256 x 256, 60% hits | 165 to 172 | 178 to 186 |

The peaks were as many as before. The figures include the new searches for salt and for a crystal that stays, which are most of the rise in the last row.

## Backgrounds that saturate the sieve

On a radial background of 2,500 photons every sum saturated, and was added up again in floats, a pixel at a time. Where more than a quarter of the
detector would saturate, the local scan now nominates the candidates. They are still measured against the rings, so the test of a peak is unchanged.
One busy core, 2048 x 2048, 1,000 spots near the limit of detection, the best of three:

| Background | Pixels | ms before, now | Spots found before, now | False peaks before, now |
|---|---|---|---|---|
| Flat, 2,500 photons | Three gains | 30, 12 | 887, 887 | 0, 0 |
| Solvent ring, 2,500 to 12,500 | Three gains | 31, 13 | 866, 872 | 0, 0 |
| The same | 16-bit counts | 18, 9 | 873, 873 | 0, 0 |
| Ice rings of 4,000 on 3,500 | 16-bit counts | 21, 11 | 845, **836** | 2, 0 |

The last row is the price: one spot in a hundred, presumably those beside a ring, where the boxes around it are higher.

## AVX2

Zen 3 ran the reducer at half the speed of Zen 5 or less. We compiled for it on a Zen 5 (`NUMBA_CPU_NAME=znver3`, with features to match), sampled the
instruction pointer, and read the hot loops.

| Found | Change |
|---|---|
| AVX2 has no mask registers. LLVM compared the pedestal codes as bytes, and packed truth values to carry them past a branch. Unpacking them was about a quarter of the sieve's loop | An arithmetic fence hides where a vector came from. The loop went from about 85 vector instructions to about 55 |
| An unsigned comparison takes three instructions | The range is moved so that a signed one will do |
| Each shift across two registers took its own permutation | Shift the same vector by one and by two. The saturating sums keep their order |
| The limits of a band were worked out singly: 6% of a frame | The table is read in a loop of its own, and the rest is vectorised |
| A table of sixteen floats fills two registers | Two permutations and a blend, where AVX-512 is missing |
| Counts of 32 bits went through floats, in two passes | They are narrowed inside the 16-bit loop |

Narrowing a row in a pass of its own looked like a gain at first, and was up to 10% slower than before with AVX-512 once memory was busy. Moving it into the loop made that 20%.
The assembly showed why: the arithmetic of a clipped load's rare path had been hoisted into the loop. That path is now a call.

The machine's speed varied twofold from minute to minute, so taking turns showed little. Old and new ran on the same core at the same time, each case for
the same two seconds. CPU time now, as a share of 0.2.2's, in three runs:

| Frames | AVX2 code on Zen 5 | AVX-512 |
|---|---|---|
| 2048 x 2048, three gains, blank | 0.80 to 0.81 | 0.92 to 1.03 |
| The same, hit | 0.96 to 0.97 | 1.00 to 1.01 |
| 2048 x 2048, 16-bit counts, blank | 0.81 to 0.85 | 0.95 to 0.98 |
| 2048 x 2048, 32-bit counts, blank | 0.69 to 0.71 | 0.95 to 1.04 |
| 256 x 256, blank | 0.81 to 0.86 | 0.90 to 0.92 |
| 256 x 256, hit | 0.92 to 0.95 | 1.01 to 1.03 |

Rows and peaks were identical in all four builds. Hits gain little, because 40% of one is Zstandard. The frame's words are now prefetched past the cache after all:
that changed nothing here, but one run on 32 Zen 3 cores gave 10,492 frames a second against 9,298 to 9,669.

## Real frames

The thaumatin frames (PILATUS 6M, 32-bit counts; 488, 1,721 and 1 peaks) took twice as long as in 0.3.0. We expected the uneven background
to have sent them to the local scan. It had not. Samples of the instruction pointer showed the search for broad spots, which adds up
blocks around each rejected candidate with a lit rim: about 590 in the richer frame, for 43 spots. Only changes that keep every peak were considered.

| ms a frame, mean of the three, from one profile each on a busy core | Before | Now |
|---|---|---|
| Adding up blocks for broad spots | 5.1 | 1.2 |
| The sieve, and listing what it marks | 2.6 | 1.9 |
| Measuring candidates | 1.3 | 1.0 |
| All else, of which Python is about 0.4 | 2.2 | 1.3 |

The machine was busier during the first profile, so the gains come from the next table. Each version ran in a process of its own, in turns, on
an AMD EPYC (Zen 5). Figures are median CPU times in three runs. Each row includes those above it.

| Change | ms a frame | Its own gain |
|---|---|---|
| None | 5.94, 7.05, 7.12 | |
| Blocks are added up sixteen columns at a time, still in float64 | 5.00, 5.44, 5.84 | 0.9 to 1.6 |
| The next candidate's patch, a block's next rows and the marks' bins are prefetched | 4.39, 4.80, 5.16 | 0.6 to 0.7 |
| Counts are narrowed as integers, and skip the pedestal's arithmetic | 4.23, 4.71, 4.92 | 0.1 to 0.2 |
| Near peaks are found by bisection, each pair of candidates is compared once, and boxes of blocks are inlined | 3.76, 4.31, 4.32 | 0.4 to 0.6 |

Compiled for AVX2 alone, it went from 10.1 to 6.7 ms (one run). Simulated frames of three gains took 3 to 7% less. In one run beside 0.3.0,
which looks for no broad spots, that release took 4.3 ms, the code before 8.7 and this 5.2.

**The aim of 12 times OM's fast mode is missed.** In 13 rounds we were 4.4 to 12.3 times as fast, with a median of 8.4. OM's own time ranged from 25 to 49 ms.
Reading a frame's 25 MB takes 0.7 to 0.8 ms, and the blank takes 1.8 to 2.4. Each peak adds about 2.6 microseconds, with the rejected candidates around it.
Much of that is waiting for memory: a patch reads the frame, the bins and the scale. Two things are left to try. A photon counter's scale is
25 MB of ones and NaN, which a mask could replace. And a band's candidates could be measured while it is still in the cache.

| Also tried | Outcome |
|---|---|
| No prefetch of the counts | 1.2 ms slower |
| Every prefetch into the first cache | 3% quicker, in one run. Not kept: it could not be tried on Intel, where the other prefetch of that kind does harm |
| Prefetch 1,536 pixels and 4 rows ahead, for 4,096 and 8 | No change |
| Timing copies of the package in one process | Every copy but the first was about 1.2 ms a call slower, presumably because numba confuses tuples of the same name |

Peaks, shapes, rows and drifts were bit for bit the same as before on 495 frames: the real ones in five forms, and 480 made with seven kinds of pixel,
masks, gaps, shuffled panels, shadows, streaks, rings, and broad and saturated spots. In principle two things can differ. A block's float64 sum is
taken in another order, which shows only if its terms span over seven decades. And the sieve compares counts over 2^24 with their limit unrounded.

### Prefetching past the cache

On Intel's Emerald Rapids, prefetching the frame's words past the cache doubled the time: 4.3 ms against 2.15 with a plain prefetch. On this Zen 5, on
2048 x 2048 with three gains, it took 0.93, 0.99, 1.04 and 1.10 ms against the plain one's 0.98, 1.04, 1.16 and 1.09. It had also helped on 32 Zen 3 cores.
So Zen keeps it, and every other processor gets the plain one. The new code was not run on Intel.

## The steps of the search

Moved from the manual, as it stood before release 0.5.0.

Bright peaks on the rim of a patch of saturated pixels are joined into one. A saturation map, or flags that differ between panels, cost an extra pass over each frame.

Two kinds of pixel are stored as they are, but take no part in peak finding:

- Those that read further below zero than noise and drift can take them, as after a correction for the wrong gain stage.
- The wide pixels between the chips of a JUNGFRAU, an AGIPD or a CSPAD. They are known by the geometry: panels that adjoin in the array,
  and lie about two or three pixels apart. A panel of 512 x 1024 pixels of 75 µm is taken for a whole raw JUNGFRAU module, though only a panel for each chip
  puts its pixels in their right places. A spot on such a seam is placed up to a pixel or two aside.

### How peaks are found

1. **Background.** 48 pixels in each ring, one pixel wide, give that frame's mean and variance, with spots clipped out.
   Neighbouring rings are pooled, except across a sharp feature such as an ice ring.
2. **Scan.** One pass lists the places where the sum of 3 x 3 pixels stands out.
3. **Measure.** Each is calibrated exactly and compared with its own surroundings. It is a peak if a 2 x 2, 3 x 3 or
   21-pixel sum is too high for photon noise, and it is neither one bright pixel nor part of a line. A close call must
   also stand out from wider surroundings.
4. **Broad spots.** Where those surroundings are lit too, pixels are added up in blocks of 3, 5 and 8 a side. Light that falls off
   on every side, by a quarter of the background or more, is a peak. That finds spots of up to about 30 pixels across at half height.
   On a broad ring, it must also add one and a half times the ring's own height.

A shadow, a gradient, a broad streak or a panel of another gain makes the pixels of one ring differ by more than neighbouring
pixels do. Where that adds a fifth to the variance, the frame's radial profile is not used. Each sum is then compared with the eight
around it, and each candidate with a plane through its surroundings, with the ring or the edge that it lies on, and with the bright side of a step. Such a frame costs about
2 ms for each million pixels, so mask a shadow that holds no useful spots. Spots within a few pixels of a sharp edge may be lost.

Spots three pixels apart or less are found as one. A frame keeps its 4,096 brightest peaks, and hot pixels get only the room that is left.
