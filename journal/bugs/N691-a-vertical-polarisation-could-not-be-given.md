# N691: a vertical polarisation could not be given

**State.** Fixed.

**Found by.** A model that had not written the code.

**How it showed.** With a vertical beam the merge was 36% off the truth beyond 45 degrees.

**Cause.** Nothing passed a polarisation to the merge.

**Fix.** `polarisation` under `[detector]`, which the broker, `crystfel.sh` and `dials.sh` pass on.

**Test.** `test_the_polarisation_reaches_the_merge` in `tests/refine/test_merged_truth.py`, and `test_both_scripts_pass_the_polarisation_on`
in `tests/adapters/test_export_data_sets.py`. The case does not know the key, so it was run on a copy that sets it: 14.3% off, as with a horizontal beam.

**Cost.** Add the key only when every node has been upgraded.
