# N661: hold stayed on the floor

**State.** Fixed for holds. A tune can still deny a faint peak, or miss one that nearly fills the range.

**Found by** a model, in the benchmark of tunes.

**How it showed.** Two of 240 holds gave under 15% of the best 50 s after a jet's stop of 10 s. Without a ring, a tune also misses very faint or very wide peaks.

**Cause.** With seed 9168, a search ended where the fit promised the old yield. The hold then forgot its old place, though it got a twentieth of that. Seed 9157 had found the jet again, and was in a needless search at the last instant. Seed 79, for which a test had been eased, spent its minute's last move on a flank, and had to stay there.

**Fix.** Until its recheck, a hold goes back to its old place if the new one gives under a tenth of the old yield. It visits a flank only with a move left to return. Of 240 holds with new seeds, 20000 to 20119, none ends under half.

Faint and wide peaks are left. At 500 Hz, 2% hits and no ring, 3 of 24 tunes miss. Looks of 4 s and 1,000 frames, in place of 2 s and 400, made that 21, since most then reach the limit of 120 s.

In 40 such tunes, six reached that limit while away from the peak, and one ended as `no_peak`. With three surveys of the flanks in place of six, those were one and one. With looks of 250 frames as well, two and two.
Neither cures the false `no_peak`, and their cost to other tunes was not measured, so neither was kept.

Most of those misses were the benchmark's. A tune that reaches its limit goes to the best place so far, and the benchmark scored it where it stood. In 23 faint tunes, 12 reached the limit, and every best place was within 1.4 of the peak, whose width is 4.
A false `no_peak` can come when one failed search overrules one that had found the peak. Letting a third decide cured that, but a tune whose jet had stopped for good then no longer said so within its time limit.
Doing so only for faint peaks failed alike. It was taken out, and `test_one_search_that_misses_a_peak_does_not_overrule_one_that_found_it` is an expected failure.

**Test.** `tests/verdicts/test_tune.py::test_a_hold_does_not_take_the_return_of_the_jet_for_a_peak`, which again asks for 80% at the end. A median over the last 10 s was tried too: seed 79 has 78% there, as it reads its flanks then. Also `test_a_tune_finds_a_faint_peak_without_a_ring`.

**Cost.** A jet that returns elsewhere and ten times weaker may cost another search.
