# A cheaper hit, in the same format

## The problem

On Zen 3 a hit took 14 ms of processor time in the lane, and 750 hits a second on 12 cores leave it about 9.
[What a hit costs](cost-of-a-hit.md) had found no large part. **The aim was missed:** the reducer now takes about a sixth less, where a third was needed.

All figures are from a Zen 5 that other work kept busy, with the kernels compiled for Zen 3 (AVX2) unless it says otherwise. None is from a real Zen 3.
Its speed moved by half from minute to minute, so versions took turns on one core, and only their ratios count. Two copies of one version differed by up to 5%.

## Where the time went

`perf` gave a lane under `storage.pixel_path` 73% in the kernels, 15% in Python and numpy, 6% in Linux, and the rest in copies, checksums and Zstandard.
No page faults showed. A loan is not hashed, and near misses end at a count of the peaks. So the work was in the kernels.

`tools/hot_lines.py` is new. It compiles them with tables of their lines, and so names every inlined function, where the earlier tool showed only loops.
The columns are two such profiles of a simulated hit, from different minutes. The second is scaled to the 82% that the turns below gave, so a point or two means nothing.

| % of the old hit | Before | Now | Bound by |
|---|---|---|---|
| rANS | 24 | 23 | 67 vector operations for 32 pixels, which were 85, and 30 instructions to write the words |
| Cutting tiles, their levels, samples, tables and symbols | 20 | 12 | Instructions |
| Calibration, and the hidden pixels | 15 | 13 | 40 operations, which were 48, and the writes to the band |
| The sieve and its marks | 13 | 13 | 33 operations, which were 43, or memory if the machine is busy |
| The background's sample | 5 | 2 | Memory |
| Drifts, the profile and measuring peaks | 12 | 8 | Many small loops |
| Python, Zstandard, sealing | 11 | 11 | Cold caches |

A hit reads 28 MB: the frame twice, and 12 MB of constants. At the 25 GB/s that one core read here, that is 1.1 ms of 6 to 8.
With the other thread of a core busy, a loop took about 0.02 ms a frame for each instruction that it spends on 32 pixels. So instructions count first, as long as the waits for memory stay hidden.

## Each change

Times are shares of the time at the start, and each row includes those above it. The cells have every run.

| Change | Simulated hit | Blank | Thaumatin 0001 | 0007 as words |
|---|---|---|---|---|
| A tile is cut once, and then sampled and coded in the first cache. Its level is added up in integers, and its sample is one row | 0.94, 0.93, 0.92, 0.95 | | 0.95, 0.97 | 0.98 |
| The sieve tests two rows with one sum. The blocks of bright modules and the probes of dark ones are prefetched | 0.91, 0.90, 0.89, 0.93 | 0.93, 0.93, 0.96 | 0.97, 0.97 | 0.88, 0.89 |
| Round frequencies, fewer tests in calibration, the sample by whole lines, and a sieve in two loops | 0.87, 0.85, 0.86, 0.90 | 0.94, 0.91, 1.02 | 1.02, 0.94 | 0.88 |
| The sieve in one loop again, and each level keeps its prepared table. Calibration does the prefetching | 0.84, 0.83, 0.88, 0.94 | 0.86, 0.85, 0.96 | 0.90, 0.95 | 0.87 |
| Broad spots are added up in registers, rows are mended only if they need it, and counts skip the gains | 0.86, 0.90, 0.90, 0.96 | 0.81, 0.97 | 0.91 | 0.84 |
| rANS prefetches the frame again | 0.83, 0.86, 0.81, 0.87, 0.81 | 0.93, and no change | 0.97, 0.94, 0.94 | |
| It does so for counts of 32 bits too | 0.87, 0.84 | | 0.87, 0.86, 0.88 | |

The last run of the blank was at a moment when a blank took 2.7 ms in place of 1.1. Memory was then the limit, and fewer instructions gained little.

These are the last code and the first, in ms a frame, in three rounds of turns each:

| Frames | AVX2: before | Now | Share | AVX-512: before | Now | Share |
|---|---|---|---|---|---|---|
| Simulated blank | 0.96, 0.86, 0.89 | 0.81, 0.71, 0.74 | 0.83 | 1.12, 1.10, 1.01 | 0.95, 1.02, 0.87 | 0.88 |
| Simulated hit | 5.79, 5.51, 7.41 | 4.77, 4.34, 6.31 | 0.82 | 5.00, 4.55, 4.23 | 4.14, 3.83, 3.52 | 0.83 |
| Thaumatin 0019, a blank | 5.01, 3.80, 4.35 | 3.95, 3.39, 3.90 | 0.85 | 1.79, 1.64, 1.65 | 1.76, 1.78, 1.78 | **1.05** |
| Thaumatin 0001 | 15.7, 16.6, 16.6 | 13.7, 14.5, 14.4 | 0.87 | 7.2, 7.2, 7.2 | 6.5, 6.4, 6.4 | 0.90 |
| Thaumatin 0007 | 26.7, 25.3, 25.8 | 23.3, 22.1, 22.9 | 0.88 | 12.4, 16.6, 17.9 | 11.5, 15.1, 15.7 | 0.90 |
| The same as words | 30.0, 31.9, 33.7 | 26.6, 30.7, 28.4 | 0.90 | 22.8, 23.5, 22.8 | 19.0, 20.8, 19.7 | 0.86 |
| 256 x 256, 60% hits | 0.48, 0.59, 0.57 | 0.48, 0.57, 0.57 | 0.99 | 0.40, 0.36, 0.37 | 0.39, 0.35, 0.38 | 0.99 |

Under `pixel_path`, with one core for each machine and while the full tests ran beside it, the lane took 10.1 and 7.3 ms a hit before, and 7.3 and 6.8 now, in turn. Those runs scatter too much to add anything.

A blank has won back the 7 to 10% that [N3112](bugs/N3112-a-module-stored-a-photon-high.md) cost. Processors of Intel's were not measured, and with AVX-512 they now divide where they multiplied.

Rows, peaks and decoded pixels were identical on these frames, and on 150 random detectors with every type of pixel, flags, masks and limits on values.
The exception is the intensity of some broad spots, which moved by up to 0.00006 photons. Stored bytes changed by under 0.2%.

**Round frequencies.** rANS divides a state of 31 bits by a frequency, and a float32 has 24. So the quotient had to be checked and corrected, which took 24 of the 85 operations.
A frequency with five significant bits has only multiples that fit a float32, and then the quotient is exact. The format allows any frequencies, so release 0.7.0 reads these blobs.
The rounding cost no bytes that we could measure. A table that would lose 0.4%, as where nearly all pixels are empty, is left as it is and gets the correction.

**Two rows in one sum.** Two sums of 3 x 3 that lie above each other share two rows. With the higher of the other two pixels in each column, one sum bounds both. Only vectors where that is over the limit are worked out.

**The sample.** Its 69,000 pixels lie in 2,900 cache lines. Fetching each from the frame took 0.31 ms, however it was prefetched. Copying the lines first took 0.11 in all.

**The first block.** Each reducing thread made its own tables of the sample, which took 35 ms, mostly with the GIL. A lane's threads did so together, after every start and change of settings. Now the finder makes them once.

## What failed

| Tried | Outcome |
|---|---|
| Prefetching the frame in the calibration loop, and not during rANS | 8 to 10% slower while memory was busy, and equal otherwise. It was first taken for a gain, since it came with two real ones |
| A sieve that reads its neighbours back from memory in a second loop | Six operations fewer, and no quicker. The first loop was then too short to hide the wait for memory |
| rANS in two or three short loops, in a trial in C. We had guessed that the long loop waits for its own results | 1.61 and 1.80 ms, against 1.41 |
| Writing a tile's words after all its rows, in that trial | 1.55 |
| Counting masked pixels from a table, and sampling only every fourth tile of a well-known level (`experiments/fewer_counts_and_samples.patch`) | No gain |
| A tile's first tables from as few rows as before | 0.1% more bytes on bright frames. A level's first tiles now give more rows |
| Division in lanes of 16 bits, for frequencies of three bits | On paper 71 operations and twelve tables, against 67 and four |

## What stands in the way

rANS and finding its symbols are still a quarter of a hit, and only prefix codes are much cheaper. But they take too many bytes on just the frames that matter.
By Poisson's law for each tile's mean, the best prefix codes take **4.5% more bytes for the simulated hit,** a third of whose tiles have under 0.7 photons a pixel. For thaumatin it is 2.0%.

| Option | Gain | Why it was not built |
|---|---|---|
| Frequencies that are powers of two, in today's format | 1.05 ms against 1.41 in the trial in C, or about 5% of a hit | Those 4.5% more bytes, on four copies, where disks and links are limits too |
| A new format, whose codes of up to eight bits are written for two rows at once | On paper 35 instructions in place of 115, or about 15% of a hit | The limit on the length takes it over 5%. With the faint tiles left to rANS, the gain is about 10%, for a third format that must be read for ever |

Neither would reach 9 ms. The other parts are each under a sixth of a hit. A sieve that only bounds the sums, with no care for flags, took 0.65 ms against 0.76 in a trial in C, and one that does next to nothing 0.60.

Small frames gained next to nothing. At 256 x 256 and 60% hits, the simulator takes three tenths of the time to draw and reduce a frame, and the peaks nearly half.
