# Storing hits as entropy-coded photon counts

This is the first format. Large frames now get [another](pixels-at-the-entropy.md).

## The problem

At 60% hits, pixels are nearly all that the edge writes, copies and sends, four times over. Their size sets the disks and
the link, and compressing one hit costs more than finding its peaks.

## Options

Counts of a few photons are noise: there are no repeats for LZ4 to find, and bitshuffle helps only by emptying the high
bits. The gain has to come from entropy coding. A Rice coder of our own would, on paper, come within about 12% of the entropy, but needs
bit-extract instructions and is a format nobody else can read; it was not built. Instead a kernel packs two pixels into a byte, with
escapes for the rest, and Zstandard codes the bytes with its match search turned almost off.

`python -m benchmarks.edge.pixel_compression`, 2048 x 2048, one busy core. Our times include calibration. Bitshuffle with LZ4
was given calibrated 16-bit counts, and was called through HDF5.

| Photons a pixel | First version | Now | Bitshuffle and LZ4 |
|---|---|---|---|
| 0.07 | 25.8x, 6.8 to 6.9 ms | 32.7x, 3.7 ms | 16.4x, 5.9 ms |
| 1.35 | 7.2x, 3.3 to 3.5 ms | 7.2x, 2.5 to 2.6 ms | 5.9x, 6.0 ms |
| 13.5 | 3.3x, 6.8 to 7.9 ms | 3.3x, 6.6 to 11.8 ms | 3.2x, 5.9 ms |

The brightest frames gained nothing: half of their solvent ring has switched gain, and Zstandard has twice the bytes to code.

### Faint frames

Nearly empty frames were a surprise: they took twice as long. A profile confirmed the guess that runs of zeros do match, so
that the search no longer skips. The Python binding cannot switch the search off and keep the entropy coder, so the runs
had to go. Zstandard alone, on layouts made with numpy, in ms and kB:

| Photons a pixel | Four bits | Two bits, and int32 for all over 1 | **Two bits, and a byte for all over 2** | One bit, and four for all over 0 |
|---|---|---|---|---|
| 0.07 | 5.1, 338 | 2.6, 269 | 2.6, 269 | 1.5, 234 |
| 0.2 | 4.9, 521 | 2.4, 461 | 2.0, 454 | 1.5, 450 |
| 0.4 | 4.0, 688 | 3.1, 695 | 1.2, 654 | 1.8, 659 |
| 0.67 | 2.9, 869 | 6.0, 983 | 1.3, 856 | 2.1, 853 |
| 1.35 | 1.5, 1,180 | 15, 1,594 | 2.5, 1,179 | 1.9, 1,164 |

One bit wins on the faintest frames, but must list every lit pixel, one at a time: 7% to 30% of them, against under 3%.
Two bits are used below 0.6 photons a pixel. Blobs of four and eight bits are as they were.

A Huffman coder of our own would save the histogram, about 0.5 ms a hit, and let a block be a single call. It was not
built: that is a fifth of a core at 625 frames a second and 60% hits, for a second implementation of the stored format.

### Packing read five times the frame

A profile gave 1.1 ms of a hit to packing, which streamed 32 MB of float constants past each 8 MB frame. Sharing that pass
between the hits of a block would do nothing at 2% hits. Constants of 16 bits would halve it, but round a few pixels the other
way. Instead each constant is one byte, with a known worst error. A count is taken from those only if it lies further from
a half than that error; otherwise its 32 pixels are done again exactly. With read noise of 0.13 photons, that should be
about 3% of them. Packing now takes about 0.6 ms. On about 160 random detectors, of five kinds and from a few pixels to six million,
every stored count equalled that of the first version.

Counts keep their sign, and masked pixels have a symbol of their own, so nothing is lost after rounding. Pedestal drift is
taken off before rounding; otherwise a drift of half a photon would add one to half of the pixels.

## The GIL

The first version packed, compressed and hashed each hit in calls of its own. At 256 x 256 and 60% hits an edge process then
sat at one core, whatever its threads: a profile showed about 20 hand-overs of the GIL for each block of frames. Now a block is
one call to find peaks, one to pack and one to compress, and the kernels of a few microseconds keep the GIL. A block of blanks
is the first call alone. For 16 small frames at 60% hits, about 0.16 ms of 1.4 are spent holding the GIL.
