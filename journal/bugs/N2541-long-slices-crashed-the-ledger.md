# N2541: a detector far below its stated rate crashed the ledger

**State.** Fixed.

**Found by.** A model that ran the gateways' benchmarks, which begin at 20 or 50 Hz and then go to some thousand.

**How it showed.** The ledger and its successor ended with "attempt to get argmax of an empty sequence", in 2 of 9 runs. No traceback was kept.

**Cause.** A slice then lasts several seconds, and the model's bins grow to minutes. The filters took the drift for a random walk within one bin, which gives a negative variance
beyond 75 s. All weights became NaN. That was reproduced on tallies. That it is the crash of those runs is an inference, since they were not repeated.

**Fix.** The filters use the exact variance of the drift's mean over a bin.

**Test.** `tests/verdicts/test_long_slices.py`, of which nine cases fail without the fix.
