# N1043: a flat upset misleads a trial

**State.** Open.

**Found by.** A model that had not written the code.

**How it showed.** Between equal settings, a one-way dip to a third that holds for 12 s gave a sure verdict in two of three trials on real
processes, and in 15 of 20 in virtual time.

**Cause.** `Fading` fits only an exponential, so an upset that is flat at first asks for no long stay.

**Fix.** None tried yet. A trial could demand one long stay at each setting before any verdict.

**Test.** The expected failure `test_a_deep_upset_that_holds_for_twelve_seconds_is_seldom_taken_for_a_change` in
`tests/verdicts/test_quick_trials.py`.

**Cost.** None.

**Rank.** 1
