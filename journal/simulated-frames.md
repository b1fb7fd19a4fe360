# Frames that are real enough, and cheaper than the pipeline

## Problem

The drills need 10,000 frames a second of 256 x 256, and thousands of 2048 x 2048, on the machine that also runs the
pipeline. A resent frame must be the same frame, and the checker must be able to make any frame again afterwards. Drawing
a background takes several nanoseconds a pixel, which is more than it takes to reduce it.

## Decisions

**Every draw is a hash of the seed, a purpose and the frame's tick.** No process has a stream of random numbers whose
position matters. Lanes never exchange frames or truth, and hold no pixels for a resend. The truth of 1.65 million frames
takes 0.3 to 0.5 s without pixels, so trials under virtual time use the same code.

**Backgrounds come from a pool, and spots are fresh.** A lane's pool is 256 MB, eight times the processor's cache. A move of
the detector shifts the solvent ring and so needs a new pool, in the middle of a run. The number of entries in use grows with
the time since the change, at 5 million pixels a second. That bounds the cost, and a frame is still a function of its tick. The first
rate, 20 million, took a third of a core in each lane for eight seconds after a move.

**Reflections are solved for, not enumerated.** Lysozyme has about 120,000 reflections to 2 angstrom. For each (h, k), a
quadratic gives the l that meets the Ewald sphere, which leaves about 2,800 columns to look at. The geometry is written
apart from the pipeline's, and a test holds the two together.

**Work is done a block at a time.** See below.

## What went wrong

The first renderer worked a frame at a time: a copy, then three kernels that each released the GIL, and a list of small arrays
for the socket. Alone, it cost 6 microseconds for a blank frame and about 240 for a hit, which looked ample. In the first
drill, the lane with 40% of the frames fell behind as soon as hits reached 10%, and 1.7% of all frames aged out.

| Guess | Evidence | Verdict |
|---|---|---|
| The shared disk | The same with the nodes' folders in memory | Wrong |
| Hashing frames that are not in cache | 8 microseconds a frame, from a pool of 256 MB | Wrong |
| Handing over the GIL | Lanes with 40%, 30% and 20% of the frames all levelled off at 75 to 80% of a core at 60% hits. Sampling showed the time at the calls that release the GIL, not in them | Right |

Two changes went in together, so their shares are not known: the socket now takes a block in one call, and `Camera.render`
makes a block with one gather and one kernel. A blank frame is now copied, and still costs 6 microseconds; a hit costs 114. A
lone blank frame, which is what a 2048 x 2048 block is, is sent straight from the pool.

At 60% hits, rendering still cost half as much as reducing. Solving a row of columns without branches, so that it vectorises,
took a pattern from 95 to 59 microseconds. Drawing a spot's photons by the Cornish-Fisher formula, in place of inverting the
distribution, took them from 53 to 17. A hit now costs 63. The background stays exactly Poisson, because its tail decides the
false peaks.

Lanes first sent what was due every 4 ms, about ten small frames a block. A profile of an edge node at 4,000 frames a second
put 30% of its time in the interpreter and 17% in switching threads, against 31% in the kernels. With a block every 12 ms, that
node fell from 89% to 68% of a core, and its lane from 55% to 40% (one run each, 4% hits, on a busy machine).

A test with a small centred cell then found spots 0.0031 per angstrom from their lattice points. Asked for 150 spots, the
search had widened its shell around the sphere until it had them. The shell now stops at 0.002, and such a crystal shows
fewer spots.

## Left out

Intensities are random, not structure factors, and there is no partiality model, so simulated data cannot be merged. Every
spot is bright enough to detect, as the drill format asks; `Camera(brightness=...)` makes weak ones for benchmarks.
