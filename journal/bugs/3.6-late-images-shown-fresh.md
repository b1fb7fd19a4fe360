# Late images were shown as fresh

**Found by.** A model that had not written the code, in the outside tests of 0.3.0.

**How it showed.** Images 8 s old had an `age_s` of 0.4.

**Cause.** The counter's lateness reached the boundaries, and not the watermark's `lag_s`.

**Fix.** `lag_s` includes `behind_s`. The watermark also carries the latest late frames, for which the ledger takes back what the readings during the stall had implied.

**Test.** `tests/adapters/test_dectris_lateness.py`.

**Cost.** `Watermark` has two new optional fields. A late stream is stale.
