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
(`python -m benchmarks.peak_finding --om ...`, 1,200 spots a case):

| Case | Recall, ours and OM's | False peaks a frame, ours and OM's |
|---|---|---|
| Typical | 0.94, 0.82 | 0.00, 0.17 |
| Weak | 0.54, 0.34 | 0.00, 0.08 |
| Weak and sharp | 0.67, 0.52 | 0.00, 0.00 |
| Weak and broad | 0.52, 0.30 | 0.08, 0.50 |
| Ice rings | 0.77, 0.58 | 0.08, 0.00 |
| Bright and polarised, two runs | 0.72, 0.53; 0.76, 0.55 | 0.08, 0.00; 0.25, 0.00 |
| Nearly empty | 0.63, 0.52 | 0.00, 0.33 |

On thaumatin we find 486, 1,681 and 1 peaks, of which 479 and 1,641 lie on the lattice. OM at SNR 6 also finds 1 in the
blank, and 302 and 1,207 on the lattice. At SNR 4 it reaches 480 and 1,713, with 92 peaks in the blank.

## Getting the scan to speed

| Step | Scan of one frame | What we learnt |
|---|---|---|
| Plain numba loops over rows | 2.3 to 2.4 ms | The assembly showed 16-bit pixels widened to 64 bits, and the 9-pixel rows of a patch were scalar |
| Explicit 16-lane vectors, all in one loop | 1.24 ms | The rare paths (gain switching, listing candidates) spilled registers in the common one |
| Two tight loops a row | 1.07 to 1.18 ms | We expected prefetching to overlap them. It did not: 0.65 and 0.3 ms simply added |
| One tight loop, rare paths after the row | 1.12 ms | No gain by itself. Reading 16 MB takes 0.64 ms |
| One byte of pedestal a pixel, and fewer tests in the loop | 0.76 to 0.88 ms | Rough constants suffice, because the scan only nominates |

The inner loop alone now takes 0.61 ms from memory and 0.59 ms from the cache, so it is bound by arithmetic. Without software
prefetch it takes 0.9 ms; the hint's level makes no difference, and its distance none beyond 2,048 pixels. Sixteen-bit lanes
would halve the arithmetic, but need a scale for each frame and a fallback for bright ones, and were not built. A whole blank frame costs 0.9 ms, and one with 50
spots 1.06 ms.

The vectors are LLVM's portable ones, registered with numba in `science/simd.py`, so there is no native code to build. They also
cut the cost of measuring a peak from 2 to 0.7 microseconds, and the first compilation from 16 to 9 seconds.

With 100 spots a frame and the machine busy, typical frames took 1.25 to 1.9 ms, 10.6 to 20.6 times less than OM's fast mode
with numpy calibration in the same run. Ice rings (9.1 to 10.8 times) and a bright background (8.1 to 11.7) can miss the
tenfold target. In both, many rows hold a pixel that has switched gain, and each such row is passed over twice.

At 256 x 256 a blank still takes about 50 microseconds, three times as much a pixel. The likely cause is that the solvent ring
is steep across a tile there, so that many sums pass the tile's one threshold and are checked singly.

## Mistakes

- Keeping only the highest sum of each run in a row made the candidate list four times shorter, but let the flanks of
  broad spots and slanted lines through. A test with spots 2.5 pixels wide gave 23 extra peaks for 300. Rejecting every
  candidate with a higher sum beside it then lost weak spots next to strong ones. It now also takes a brighter pixel.
  About one broad spot in a hundred is still found twice.
- Four of 66,000 simulated hits with about 12 spots were vetoed. Printing the patches showed two causes: a strong spot's
  flank outranked a weak summit, and a spot between two others looked like a streak. Flanks are now dropped first, and a
  compact spot skips the test for lines. The same frames then lost none.
- A kernel that counts references called a step that does not and returns arrays, which corrupted the heap.
- numba's cache watches only a kernel's own file. `science/jit.py` adds the files of what it calls.
