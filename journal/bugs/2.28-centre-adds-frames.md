# 2.28: the centre's secret could add frames

**Found by.** A model, in the outside tests of 0.3.0.

**How it showed.** Another experiment's segments in the archive gave 775 hits for 69.

**Cause.** Only witness batches were checked when they came back.

**Fix.** The edge node that saves a batch puts 32 bits of a signature into four unused bytes of its header, and the edge takes
back only batches that have it. The highest 16 bits of a stream sign the rest, and so say that its batches are signed. Other
streams, from 0.3.0 or from before a change of secret, are endorsed as a whole, and the centre could still add to those. It
makes the outcomes anyway, so nothing can protect them from it.

**Test.** `tests/control/test_foreign_batches.py`.

**Cost.** An HMAC of each batch's rows and peaks: 7 µs for a small batch, and 0.9 µs for each kB more, timed alone on one core. A stream
has 37 random bits in place of 53. Frames of 0.3.0 whose edge copies were all lost before the upgrade need `trust-archive`.

**Tried.** Marking only the streams kept other experiments out, but let the centre make up batches in a stream that it knew.

Endorsing an old stream only up to its last known batch was tried too. It passes the expected failure, but closes nothing: an edge node that does not hold a batch within that range still
took a made-up one under its name. It was not kept. Only a digest of every old batch would do, and each node would have to read all its rows at the upgrade, and hold all digests in memory.
