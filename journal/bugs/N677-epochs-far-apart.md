# N677: epochs far apart are seldom judged

**State.** Beyond fixing.

**Found by.** A model that read the manual of 0.5.0.

**How it shows.** `compare` calls 1 to 12% of twofold pairs on drifting jets, and up to 15% of shifts have no best setting.

**Why no fix is possible.** Drift between two distant stays gives the same frames as a difference of their settings. Trusting the jumps at the moves alone [gave wrong winners](../two-routes-must-agree.md). The answer is undecided, and so not wrong.

**Test.** The expected failure `tests/verdicts/test_same_frames.py::test_most_twofold_pairs_far_apart_on_a_drifting_jet_are_called`. Nothing was run on real processes.
