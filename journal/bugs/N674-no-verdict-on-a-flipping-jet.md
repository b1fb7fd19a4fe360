# N674: twofold changes get no verdict on a jet that flips or bursts

**State.** Beyond fixing.

**Found by.** A model that read the manual of 0.5.0.

**How it shows.** Most twofold changes stay undecided on a jet that flips between two levels, or in stays of 3 s on a fast, bursty jet.

**Why no fix is possible.** Such a jet makes a twofold jump by itself at more than 5% of idle moves, with the same frames. A rule that called those would break the 5%. A trial can settle it, but on a rough jet it needs more than its default limit.

**Test.** The expected failure `tests/verdicts/test_flipping_jets.py::test_twofold_changes_are_called_on_a_jet_that_often_flips_by_as_much`. Nothing was run on real processes.
