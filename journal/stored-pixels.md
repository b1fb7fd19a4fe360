# Storing hits as entropy-coded photon counts

## The problem

At 60% hits, pixels are nearly all that the edge writes, copies and sends, four times over. Their size sets the disks and
the link, and compressing one hit costs more than finding its peaks.

## Options

Counts of a few photons are noise: there are no repeats for LZ4 to find, and bitshuffle helps only by emptying the high
bits. The gain has to come from entropy coding. A Rice coder of our own would, on paper, come within about 12% of the entropy, but needs
bit-extract instructions and is a format nobody else can read; it was not built. Instead a kernel packs two pixels into a byte, with
escapes for the rest, and Zstandard codes the bytes with its match search turned almost off.

`python -m benchmarks.pixel_compression`, 2048 x 2048, one busy core. Our times include calibration. Bitshuffle with LZ4
was given calibrated 16-bit counts, and was called through HDF5.

| Photons a pixel | Ours | Bitshuffle and LZ4 |
|---|---|---|
| 0.07 | 25.8x, 6.9 to 9.5 ms | 16.4x, 6.5 ms |
| 1.35 | 7.2x, 3.6 to 3.8 ms | 5.9x, 6.6 ms |
| 13.5 | 3.3x, 7.9 to 9.7 ms | 3.2x, 8.2 ms |

Nearly empty frames were a surprise: they take twice as long, presumably because runs of zeros do match and the search no longer skips.

Counts keep their sign, and masked pixels have a symbol of their own, so nothing is lost after rounding. Pedestal drift is
taken off before rounding; otherwise a drift of half a photon would add one to half of the pixels.

## The GIL

The first version packed, compressed and hashed each hit in calls of its own. At 256 x 256 and 60% hits an edge process then
sat at one core, whatever its threads: a profile showed about 20 hand-overs of the GIL for each block of frames. Now a block is
one call to find peaks, one to pack and one to compress, and the kernels of a few microseconds keep the GIL. A hit of that
size costs 0.07 ms on top of finding its peaks.
