# Coding pixels at the entropy

## The problem

Pixels are over 99% of the bytes, and each is written, copied and sent four times. [The first format](stored-pixels.md) took 1,171 kB for a
usual hit whose entropy is about 1,048, and 27 to 40% over the entropy for faint or bright ones. Zstandard has one Huffman table for 128 kB,
which is many rows, and so mixes the solvent ring with the dark corners. A trial in C for AVX-512 alone reached 1,055 kB, in 2.8 ms against 6.1 on an Intel
processor. It had fixed Poisson tables, needed the mask to decode, trusted its input, and lost to the first format at 54 photons.

## The design

`science/coding/tiles.py` describes the format. It is interleaved rANS on tiles of 32 x 32, in numba on LLVM's vectors, so installing needs no compiler.

| Choice | Why | Instead of |
|---|---|---|
| Tables are learnt from a sample of the frame, and stored in the blob | Read noise, negative counts and masks need no special case, and no decoder depends on libm or on our choice of tables. They and the tiles' numbers take 0.3% | Frozen Poisson tables |
| A level gets a new table as its sample grows | One pass: 32 rows go from calibration to coding in the cache | Two passes over the frame |
| 16 symbols, and raw low bits for wide distributions | A table is one or two registers. The decoder searches it there, so damaged data index no memory | 32 symbols and a gather |
| A tile with 32 masked pixels or more has a bit mask, which Zstandard compresses | A module gap costs next to nothing, and the blob needs no file beside it | The setup's mask |
| The encoder uses no libm, and no earlier frame | A row's checksum covers the size of its pixels, and any machine may reduce a frame again | |

Not built, and judged on paper only: scalar tANS on pairs of pixels, with streams sorted by level. It needs an exact histogram, about 0.5 ms, and then about 1.3 ms on any
processor. In hindsight it might have beaten this coder on AVX2.

## Results of the first version

Simulated frames are 2048 x 2048 with three gains. Each cell has the first format, then the new one. Times are ms of one core of a busy AMD EPYC (Zen 5), and include
calibration. The two coders ran in turn, 40 frames each, in three runs: the cells give the range of the runs' medians. AVX2 is the same processor, with the code compiled for Haswell.
`python -m benchmarks.edge.pixel_compression` times one version.

| Frames | kB | Encoding | Decoding | Encoding, AVX2 | Decoding, AVX2 |
|---|---|---|---|---|---|
| 0.07 photons a pixel | 257; 189 | 4.6 to 6.2; 3.0 to 3.8 | 2.7 to 3.4; 2.9 to 3.4 | 5.0 to 6.0; 4.7 to 5.1 | 2.8 to 3.2; 3.6 to 4.4 |
| The usual hit, 1.35 | 1,171; 1,056 | 3.2 to 4.2; 3.0 to 3.6 | 2.7 to 2.9; 2.9 to 3.2 | 3.1 to 4.5; 4.1 to 5.4 | 2.2 to 3.0; 3.3 to 4.4 |
| The same, 0.3% masked at random | 1,184; 1,068 | 3.2 to 4.1; 2.9 to 3.4 | 2.8 to 3.1; 2.9 to 3.0 | 3.5 to 4.3; 4.6 to 4.9 | 2.7 to 3.2; 3.5 to 4.4 |
| 13.5 | 2,529; 2,012 | 8.6 to 15.2; 6.1 to 9.5 | 3.5 to 6.0; 3.4 to 4.7 | 8.9 to 12.1; 7.6 to 9.9 | 3.3 to 4.3; 3.9 to 5.4 |
| 54 | 3,386; 2,566 | 9.2 to 13.7; 7.9 to 12.2 | 5.3 to 8.5; 4.0 to 5.4 | 9.7 to 10.9; 10.1 to 10.7 | 5.0 to 5.5; 4.8 to 6.1 |
| Thaumatin 0001, PILATUS3 6M | 2,356; 2,016 | 11.2 to 13.9; 6.6 to 7.8 | 7.6 to 9.3; 4.9 to 5.3 | 10.4 to 19.4; 8.2 to 16.0 | 6.7 to 12.4; 5.5 to 9.6 |
| Thaumatin 0007 | 2,417; 2,070 | 11.0 to 13.5; 6.8 to 8.3 | 8.1 to 9.3; 5.1 to 5.6 | 10.6 to 13.2; 8.7 to 10.5 | 7.1 to 9.6; 5.5 to 7.4 |
| Thaumatin 0019 | 1,657; 1,412 | 7.6 to 9.3; 6.6 to 7.9 | 6.7 to 8.3; 4.4 to 5.8 | 9.5 to 11.3; 9.6 to 12.3 | 6.6 to 7.9; 5.8 to 7.4 |

**The size was met. Half the time was missed, and so was faster decoding of the usual hit.** The trial's 6.1 ms were on another processor; on AMD EPYC the first format takes 2.6
at a quiet moment, and the new one 2.3. With AVX2 alone a usual hit is slower than before, by about 1 ms each way, for 10% fewer bytes. Intel was not measured.
The figures below are from quieter moments than this table.

### The roofline

For a usual hit with AVX-512, on a busy AMD EPYC, in ms:

| Step | Floor | Measured |
|---|---|---|
| Calibrate: read 8 MB of words and 8 MB of constants | 0.55, at the 30 GB/s that one core reads | 0.5 to 0.8 |
| rANS: 262,144 vectors of about 26 operations | 0.65, at four a cycle and 2.6 GHz | 0.75 |
| Cut tiles, choose levels, sample, find symbols, learn tables | | 0.8 |
| The list, the checksum and the copy into `bytes` | | 0.25 |
| Decoding: write 16 MB | 0.4 | 2.15 in all |

So the floor is about 1.2 ms, and the bookkeeping is the gap. With AVX2 the rANS step is half of the time: a table of 16 takes four operations, not one.
Keeping each state as two halves of 16 bits would save about a quarter of that step, by a count of operations, with the same format. It was not tried.

### Each change

The machine was busy, and times moved by 20% between runs, so only the larger steps are sure. Times are for a usual hit with AVX-512, in ms.

| Change | Before | After |
|---|---|---|
| The format itself, first version: encoding; decoding | 3.7; 3.8 | 2.9; 4.3 |
| Calibrate in a tight loop, and put off unsure vectors (from the cache) | 0.60 | 0.52 |
| Sample 16 pixels a tile, not 32 | 0.15 | 0.11 |
| Split the encoder's step into two short loops. We took it to be bound by latency, wrongly | 0.77 | 0.75 |
| Decode into a band in the cache, and in short loops (made together) | 4.8 | 4.0 |
| Search for symbols in lanes of 16 bits | 4.0 | 2.6 |
| Prefetch the decoder's output | 2.6 | 2.15 |
| Decode straight to bytes for export. The first format takes 1.3 | 3.2 | 2.4 |
| Take a tile's level from 208 pixels, not 352. It costs 1.1 kB | Within the noise | |

## Results

A profile with AVX2 put half of the encoder's time, and two thirds of the decoder's, in steps on eight states of 32 bits. The decoder was also waiting
for its own results: 128 states are too few. The changes, for the usual hit, as the fastest of 100 calls or more, in ms:

| Change | Encoding | Decoding | Export's `unpack` | The same with AVX2 |
|---|---|---|---|---|
| Before | | | | 3.7, 3.3, 3.4 |
| States as two halves of 16 bits, tables read by byte shuffles, and a decoded band of 16 bits. The bytes stay the same | 2.6 | 2.2 | 2.7 | 3.5, 2.2, 3.0 |
| Shorter loops, and `unpack` without a frame of int32 (made together) | 2.5 | 2.2 | 2.3 | 3.5, 2.2, 3.1 |
| The same code, with each call repeated and not in turn, as in the rows below | 2.4 | 2.0 | 2.0 | 3.3, 2.1, 2.1 |
| 256 states, for 0.4 kB. The format was widened for them | 2.0 | 1.4 | 1.2 | 3.2, 1.8, 1.8 |
| 512 states: not kept | 2.1 | 1.3 | 1.1 | 3.3, 2.0, 1.8 |
| The first format | 2.4 | 1.8 | 1.2 | 2.6, 1.8, 1.2 |

Filling in masked pixels a vector at a time then took `unpack` of real frames from 1.2 to 1.5 times the first format's time to 0.8 to 1.3.
On the busy machine, measured as for the first version (three runs of 24 frames; the first format, then the new one):

| Frames | Encoding | Decoding | Encoding, AVX2 | Decoding, AVX2 |
|---|---|---|---|---|
| 0.07 photons a pixel | 6.0 to 6.2; 3.6 to 3.7 | 3.0 to 3.2; 2.2 to 2.4 | 5.4 to 5.6; 4.4 | 2.8 to 3.0; 2.8 to 2.9 |
| The usual hit | 3.7 to 4.4; 2.6 to 3.4 | 3.5 to 4.1; 2.5 to 3.2 | 4.1; 4.4 to 4.5 | 2.4 to 2.9; 3.0 to 3.1 |
| 13.5 | 10.6 to 14.0; 8.8 to 9.2 | 3.4 to 3.8; 2.1 to 2.5 | 11.0 to 11.9; 8.7 to 9.6 | 3.9 to 4.1; 2.7 to 4.3 |
| 54 | 7.7 to 11.3; 8.1 to 9.7 | 6.2 to 6.5; 3.1 to 3.3 | 8.1 to 11.2; 7.6 to 10.5 | 5.5 to 5.7; 4.6 to 4.9 |
| Thaumatin 0001 | 10.5 to 13.0; 6.3 to 7.9 | 9.1 to 9.5; 4.7 to 4.9 | 14.1 to 14.4; 10.0 to 10.3 | 8.4 to 9.1; 5.0 to 5.1 |
| Thaumatin 0007 | 10.8 to 14.2; 6.6 to 7.5 | 7.2 to 10.3; 3.5 to 4.4 | 13.9 to 14.0; 10.1 to 10.4 | 6.4 to 8.4; 3.6 to 4.1 |
| Thaumatin 0019 | 6.9 to 9.5; 5.3 to 7.9 | 5.8 to 7.9; 2.7 to 4.1 | 6.3 to 7.3; 6.9 to 7.6 | 5.5 to 6.9; 3.4 to 4.6 |

**Half the time is still missed.** With AVX2 alone, the usual hit still takes 0.3 to 0.6 ms longer to encode than in the first format, and 0.6 to 1.2 longer to unpack.
We judge the new coder the better one there too. That hit is the first format's best case: faint, bright and real hits are as fast or faster. And the time buys 115 kB on each of
four copies, so a link or a disk that is the limit carries 11% more hits, and the buffer lasts 11% longer. At 500 hits a second it costs 0.3 of a core, and saves 58 MB/s on each copy.
The CPU that the smaller copies save was not measured. Nor was a processor that really lacks AVX-512.

## The first format is still written

It is smaller for nearly empty frames (39 bytes for an empty one), spots on no background, counts that are all multiples of ten, and by a hair for some flat fields.
Frames under 2^18 pixels always use it: at 256 x 256 the new one saved 6% and took 0.08 ms against 0.05, or 0.17 when both were tried.

For larger frames, the sample gives the least that the first format could take. If the new blob is not within 1.3% of that, both are made and the smaller is kept,
in about twice the time. None of the frames in the table above needs that; a perfectly flat background often does. The first estimate was only the entropy of each band, and was wrong in three ways:

| Frames | Fault | Mended by |
|---|---|---|
| 1,000 spots on no background | 12% larger | Trying both if the list is over 4% of the blob |
| Dark above a row, and lit below | Up to 10% larger, in 7 of 700 random frames | Leaving runs of equal pixels out of the estimate |
| 2,000 photons a pixel | Both were made: 17 ms, not 1.1 | Counting what the first format's escapes cost |

After that, the worst of 700 new random frames (levels, steps, spots and masks) was 0.01% larger than in the first format, and the median 9% smaller. Both were made for 85% of
them, since most are flat or crowded with spots. This is a measurement, not a proof: frames that repeat one row or a short pattern exactly, as only a test signal does, were up to 500 times smaller in the first format (0.4 kB against 212).
The estimate does not see that. Of about 1,400 other frames, many made to mislead it, one was over 1% larger: a chequerboard of bright and dark pixels, by 3.5%.

## Safety

The encoder does not decode what it wrote, so its one inexact step matters: it divides in float32, without fast maths, and corrects a quotient that is one short. The estimate never falls as the state rises,
so the first and last state of each quotient bound it. All 2^31 pairs of a frequency and a quotient were tried, and the estimate was right or one short for each.
It [now rounds to nearest](cost-of-a-hit.md#a-second-try-by-counting-instructions). The error before rounding is under 0.1, so the result is right or one over.
Records of one frame are told apart by their time and their peaks, never by their pixels' size, so a frame that two releases reduce is still one frame.

The decoder checks an XXH3 of the blob, but no bound relies on it. 60,000 forged blobs with right checksums were decoded with every array against a guard page, and none
left its arrays. With one clamp removed, the same test ends in a segmentation fault. The tests also hold a pinned blob, and a second decoder in plain Python that follows the description.
