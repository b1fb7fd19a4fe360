# N1091: counter outage ends a hold

**State.** Fixed.

**Rank.** 2

**Found by.** A model that had not written the code, and tested it on real processes.

**How it shows.** Only the counter was away for 70 s, and the hold ended with "After 60 s without a move".

**Cause.** A hold takes a new watermark as the sign that an agent watches the knobs, and the agent wrote one only after reading the counter.

**Fix.** While only the knobs answer, the agent commits its watermark every 5 s, with the true age of the count. A hold also waits for a move whose epoch cannot end without the counter, as long as the watermark has a readback. The agent's lease was rejected as the sign, since it says nothing of the knobs.

**Test.** `test_a_hold_outlasts_a_silent_counter_if_the_knobs_answer` in `tests/api/test_tune_endings.py`. Seen failing without the fix. The finder's case fails on real processes without the fix, and passes with it.

**Cost and limits.** One commit every 5 s of such an outage. Under an agent of 0.5.0 the hold still ends.
