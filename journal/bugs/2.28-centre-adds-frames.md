# 2.28: the centre's secret could add frames

**Found by.** A model, in the outside tests of 0.3.0.

**How it showed.** Another experiment's segments in the archive gave 775 hits for 69.

**Cause.** Only witness batches were checked when they came back.

**Fix.** The highest 16 bits of a stream sign the rest, and the edge takes back only such streams, or those that it has
endorsed. This is a fix in part: the centre can still make up batches in a stream that it knows, and makes the outcomes
anyway.

**Test.** `tests/control/test_foreign_batches.py`, with the expected failure.

**Cost.** A stream has 37 random bits in place of 53. Frames of 0.3.0 whose edge copies were all lost before the upgrade
need `trust-archive`.

**Tried.** A signature for each batch of frames needs a new batch format, and was not built.
