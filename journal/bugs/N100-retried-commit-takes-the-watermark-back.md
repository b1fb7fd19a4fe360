# N100: a retried commit took the watermark back

**Found by.** A model, on real processes.

**How it showed.** The answer to a commit was lost, a knob was touched before the retry, and a standby took over. The detector
took 2,459 frames and the epochs included 2,768, for good.

**Cause.** The first try carried the present watermark, which landed and was published. With another change waiting, the retry
carried the older one of its own change. The successor ended the epoch there.

**Fix.** A retry that cannot take the present watermark takes that of the try before.

**Test.** `tests/control/test_retried_commits.py`.

**Cost.** None.
