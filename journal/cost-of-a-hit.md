# What a hit costs the reducer

## The problem

The surge needs a hit to cost about 11 ms of CPU from the detector to two disks, and it cost 23. Of those, coding took 5.6 and the peaks 3.9. Real frames cost two to four times as much as simulated ones, and no benchmark timed their whole reduction.
`python -m benchmarks.edge.reduction --real FOLDER` now does, beside a plain read of the frame. It prints a digest of the rows, peaks and stored pixels, and no change here altered one.

[A cheaper hit](a-cheaper-hit.md) has the later work, and today's account.

## Where the time goes

`perf` sampled one core of a busy AMD EPYC with AVX-512, and the samples were added up by loop. A call had one frame, so Python's share is higher than in a lane, which reduces whole blocks.

| Share of a simulated hit | % | Bound by |
|---|---|---|
| The two loops of rANS | 19 | About 36 vector operations for 32 pixels |
| Cutting tiles, choosing levels, sampling, finding symbols, preparing tables | 15 | The second cache, and scalar code |
| Calibrating | 12 | 34 instructions for 32 pixels |
| Counting the masked pixels again | 6 | 12,600 scattered groups, and the search for them |
| The sieve | 13 | Memory |
| The background's sample, the drift, and measuring 41 peaks | 9 | |
| Python, Zstandard, the checksum and copies | The rest | |

No part is large, so no single change can halve a simulated hit.

## What was tried

The versions of the coder took turns in one process, 120 frames each. The figures are medians in ms, less 1.8 that this way of timing adds to each.

| Change, alone | Frames | Before | After | |
|---|---|---|---|---|
| A photon counter's 32 bits are narrowed as integers, and not through floats | Thaumatin 0007 | 14.3 | 11.7 | Kept |
| Each level keeps its prepared table | Simulated; thaumatin as words | 6.1; 8.3 | 6.0; 8.2 | Not kept |
| A tile is cut, levelled and sampled while it is in the first cache | The same | 6.0; 8.2 | 6.0; 8.3 | Not kept |

The last two are in `experiments/fused_tile_passes.patch`. We had guessed that those passes wait for the second cache, and they seem to be bound by their own instructions.

Three more were found by the profile of thaumatin 0007, and timed only together. The share is what the profile gave that place before.

| Change | Share |
|---|---|
| A pixel that the detector has flagged fetches no constants for its hidden count. Half a million lie in a PILATUS's gaps | 6% |
| Pieces of a saturated spot are looked for only beside a flagged pixel | 2% |
| The search for broad spots reads a row's first and last radial bin from memory, and does not wait to take them from a vector | Part of 4% |

## Results

The benchmark ran three times for each version, in turn, on a busy AMD EPYC. Each figure is a run's median, in ms for the whole reduction. No quiet machine was free.

| Frames | Before | After | A plain read |
|---|---|---|---|
| Thaumatin 0001: 488 peaks | 23.5, 21.8, 20.8 | 15.5, 14.8, 15.0 | 1.0 to 1.5 |
| Thaumatin 0007: 1,721 peaks | 32.9, 30.5, 29.0 | 24.0, 22.2, 22.5 | 0.9 to 1.4 |
| Its middle as a JUNGFRAU's words | 28.4, 27.2, 29.0 | 25.4, 26.6, 26.7 | 0.3 to 0.5 |
| A simulated hit | 10.1, 10.3, 9.5 | 8.5, 8.8, 8.2 | 0.3 to 0.5 |

**The last row is no gain that we can explain.** None of the kept changes reaches a simulated hit, and the plain read was 15% quicker in the later runs too. So about that much of every row may be the machine.
The aim of a coder twice as fast was missed.

## A second try, by counting instructions

With every core busy, the samples fall on every fourth instruction alike, so the loops are bound by their number of instructions. `tools/hot_loops.py` shows them.
The earlier count of 36 operations was for AVX-512. With AVX2, as on Zen 3, a hit took about 450 instructions for 32 pixels, and rANS 172 of them.

| Change | Before | After |
|---|---|---|
| rANS in one loop, on a quotient that is rounded to nearest. AVX2 divides, and needs no table of reciprocals | 2.32 ms with AVX2; 1.03 with AVX-512 | 1.89; 0.88 |
| The same in two loops, as before; and AVX-512 with division. Neither was kept | | 2.17; 1.15 |
| Calibration finds its doubts by saturating subtraction, with no branch | About 90 instructions | 71 |
| Symbols are numbered so that one unsigned minimum finds the escapes, and come straight from the band | 0.68 ms | 0.49 |
| Pixels that are always masked are counted side by side | 0.9 ms | About 0.15 |

The first two rows are the fastest of 60 turns in one process, from the cache. The others are from profiles with AVX2. All are from a busy Ice Lake core.
The digest of every case in the benchmark stayed the same. On one quiet Zen 3 core, in turn, a simulated hit took **7.66, 7.39 and 7.45 ms before, and 6.50, 6.84 and 6.38 after.**
That includes [sealing blobs without the GIL](the-lane-at-the-limit.md#the-gil). We had hoped for twice that gain.

| A hit on that core, ms | The limit | Measured |
|---|---|---|
| Finding peaks | 0.7: the sieve's 16 cycles for 32 pixels. Reading the frame takes 0.37 | 1.5 to 1.6 |
| Coding | 2.3: 16 cycles to calibrate and 38 for rANS | 4.9 to 5.2, with tables, hidden pixels and Python |

The cycles are llvm-mca's for today's loops, at 3.1 GHz. So a hit is at 2.2 times the limit of this format, and it takes half as long again once all cores are busy.
**What stands in the way is the format.** On paper, prefix codes in vectors would take about 45 instructions in place of rANS's 130, for 3 to 4% more bytes at the usual background and far more on faint frames.
That is about 1.8 ms of a hit's 20, and release 0.6.0 could not read the result, so it was not built.

With 24 copies at work on the quiet machine a hit took 9.5 ms: rANS 2.45, calibrating 1.1, the sieve 1.1, and cutting, sampling and symbols 1.5.
Prefetching just ahead of calibration, in place of a band ahead during rANS, took 13.4 in one run. But its untouched loops were slower by a third too, so that run decides nothing.

Real frames gained nothing that these runs can show. Thaumatin 0007 as words spends a quarter of its time in the search for broad spots, whose sums are in float64.

## What was not built

**A native coder.** Its inner loop is already what C would give: the disassembly has no scalar work or spills to speak of. Two other ways to write the same bytes were counted on paper.
States of 32 bits with the same division in float32 take about 39 vector operations for 32 pixels. An exact division by multiplying in 64 bits takes about 37. That of the time took 36.
The trial in C that took 3.1 ms against 5.6 had fixed tables, and so none of the sampling, and it wrote another format.

**Skipping the search for broad spots in rich hits.** It would save a third of their search, but it lost 43 of 1,721 peaks in an earlier trial.

## A trap in timing

With several copies of the package in one process, the first was 1.8 ms a call quicker, whichever version it was. The likely cause is numba's cache of argument types, since the copies' named tuples have equal names.
A spare copy was loaded first, so that all the others paid alike.
