# 2.32: a huge epoch in reindex gave HTTP 500

**Found by.** A model, in the outside tests of 0.3.0.

**How it showed.** `epochs: [2^70]` was not refused.

**Cause.** The number passed the API, and did not fit the wire's 64 bits.

**Fix.** `Reindex.epochs` has bounds, so the request is refused as it is decoded.

**Test.** `tests/control/test_generated_input.py`.

**Cost.** None.
