# Keeping the pixels that a mask hides

## The problem

A mask was applied before a hit's pixels were stored. So a wrong mask erased those pixels of every acknowledged hit for good
([N2001](bugs/N2001-a-wrong-mask-erased-acknowledged-pixels.md)). The geometry did the same, with its bad regions, mask files, masked edges, ignored panels,
limits on values and any pixels that its panels leave out.

A cure had to meet three more conditions. Results under a right mask must not change. A process of 0.6.0 that reads a new record during an upgrade must not count a hot pixel.
And the pixels that a right mask hides are the worst ones to compress.

## Options

| Option | Judgement |
|---|---|
| Store the frame without a mask, and let each reader apply the epoch's | Not built. A reader of 0.6.0 would count hot pixels, so lanes would have to go on erasing until the operator raises the stored format. Every reader would need the mask file, and one that forgot it would be wrong in silence. Frames in no epoch, or reduced under another mask than their epoch's, have no such file |
| Put the mask into each blob a second time, with the hidden counts | Not built. 0.3% of 4 megapixels at random have an entropy of 15 kB, and 2% have 74 kB. Limits on values hide other pixels in each frame, so no fixed list covers them |
| **Keep the blob as it was, and add one code for each pixel that it masks** | Chosen. The blob's own masked pixels are the list of places, so those cost nothing. Every reader gets the masked frame unless it asks for more |

Both formats have a byte in their header that no release reads, and a Zstandard frame after which every release passes over further bytes. The new part uses those
(`science/coding/hidden.py`). So no stored format was raised, and a lane keeps hidden pixels from the moment that it is upgraded. If no masked pixel has a count, as in a
detector's gaps, the blob is the same as before, byte for byte.

## What was tried

All times are of one core of a very busy AMD EPYC, on which a usual hit of 2048 x 2048 took 3.3 to 4.8 ms to compress, where a quiet one takes 2.0.

| Step | Time that the hidden pixels add |
|---|---|
| 0.3% masked at random, with a second whole table of constants. Those of each 4,096 pixels are prefetched just before their use | 1.9 ms |
| Prefetch during a whole band of rows, and convert at its end. We took the latency to be the limit, wrongly | 1.4 ms |
| For comparison, wrong constants that are in the cache | 0.3 ms |
| **Copy the constants of each 16 pixels with a masked one into a table of their own, which is read in order** | 0.4 to 0.5 ms. It also saves a table of 48 MB |
| Half masked: planes of bytes | 12.5 ms |
| **Planes of four bits**, together with the small table | 5.6 to 7.7 ms |
| **Plain loops that the compiler vectorises** | Laying out 2 million codes fell from 2.0 to 0.7 ms |

Zstandard alone, on 2 million codes, in kB and ms. Bytes with little entropy send it looking for matches, as in [the first format](stored-pixels.md#faint-frames).

| Background, as a multiple of the usual | Planes of bytes | **Planes of four bits** | Four bits, with 2 added in place of a folded sign |
|---|---|---|---|
| 0.05 | 198, 5.6 | 162, 4.1 | 161, 4.3 |
| 0.3 | 447, 9.9 | 338, 4.9 | 337, 4.9 |
| 1 | 613, 7.6 | 584, 2.2 | 584, 2.0 |
| 10 | 1,263, 3.3 | 1,220, 5.4 | 1,206, 4.9 |
| Noise of 5 photons around 1 | 1,116, 3.0 | 1,195, 6.3 | 1,771, 14.9 |

Coding a large hidden area with the tiles' rANS would be faster still. It was not built: its states take 1 kB in each blob, so a few hidden pixels would need a second way.

## Costs

Each cell has the kB of a stored hit, and the ms to calibrate and compress it: the medians of 36 calls on the busy machine, with the two versions in turn. Frames have three gains and
1.35 photons a pixel. `python -m benchmarks.edge.pixel_compression` times the new version. Blanks cost nothing more.

| 2048 x 2048, masked | Erasing them | Keeping them |
|---|---|---|
| Nothing | 1,056, 4.1 | 1,056, 4.2 |
| 0.3% at random, sound | 1,069, 4.2 | 1,072, 4.7 |
| The same, each stuck at a random value | 1,069, 4.1 | 1,079, 4.6 |
| The same, with new random words in every frame | 1,069, 3.5 | 1,089, 4.2 |
| An eighth, sound | 922, 4.3 | 1,070, 6.0 |
| The same, with noise of 200 ADU | 922, 4.2 | 1,088, 5.7 |
| The same, random words | 922, 3.9 | 1,710, 6.7 |
| Half, sound | 530, 3.8 | 1,113, 8.8 |
| 256 x 256: 0.3% at random, stuck | 20.7, 0.13 | 20.9, 0.15 |

So a usual mask costs up to 2% in size, and an eighth to a fifth of the time to compress. A module of random words costs 12 bits a pixel, which no lossless code could bring near zero.
NaN in the calibration stores nothing of such a module. Reading a masked frame takes as long as before.

## Exports

A CXI file has every count. Its `mask` is what it was, and a second stack says which pixels have no count. A further bit in `mask` would have
been smaller, but would mislead a program that tests `mask == 1` or `mask & 1`.

DIALS reads one mask for a file. So a master has the epoch's mask in `pixel_mask`, and only pixels under that keep their counts. The union of all frames' masks was not used,
since a few frames under a wrong mask would then hide pixels in all the others.

For 20 simulated stills with random words under a mask of 4%, 0.6.0 exported the new records, and the new release exported those of 0.6.0. All four streams had the same peaks, lattices and
intensities. DIALS 3.26 integrated the same 8,225 reflections from the old export and from the new one, with equal intensities. That holds with `nproc=1`. With two processes, four crystals differed a little,
and we first blamed the hot pixels, wrongly.

| Export of a hit of 2048 x 2048, in ms of a busy core | Before | Now |
|---|---|---|
| 0.3% masked: plain; for DIALS | 9.7; 19.7 | 9.0; 18.3 |
| An eighth masked | 14.5; 49.3 | 18.7; 26.8 |
