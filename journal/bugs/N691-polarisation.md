# N691: a vertical polarisation could not be given

**Found by.** A model that tested the release.

**How it showed.** With a vertical beam the merge was 36% off the truth beyond 45 degrees.

**Cause.** Nothing passed a polarisation to the merge.

**Fix.** `polarisation` under `[detector]`, which the broker passes on. This fix leaves the exports as they were.

**Test.** `tests/refine/test_merged_truth.py`, `test_the_polarisation_reaches_the_merge`.

**Cost.** Add the key only when every node has been upgraded.
