# N3802: a hit that was reduced twice under a drifted pedestal was disputed

**State.** Fixed.

**Rank.** 1

**Found by.** A model that tested the core on real processes.

**How it showed.** An eighth of a module had drifted by 0.4 photons, and an edge node paused three times. 51 of 1,001 acknowledged hits counted as `disputed`, and so as no hits. A lane that reduced blocks twice in an overload lost 258 of 6,218.

**Cause.** Two records of one number passed for two frames if they had other numbers of peaks. But each reducer learns its own correction of the pedestal. The rule already had exceptions for other settings, hot pixels and [other energies](a-hit-counted-at-two-energies-was-disputed.md).

**Fix.** The rule and its exceptions are deleted. Only `time_s` tells two frames apart (`ledger/counting/rules.py`).

**Test.** `test_a_resent_hit_in_which_another_reducer_has_found_other_peaks_stays_a_hit` in `tests/ledger/test_disputed_frames.py`.

**Cost.** Two different hits with the same number and the same `time_s` now count as one hit, without a warning. A hit and a blank already did. A result that an earlier release has published keeps its `disputed`, since that never falls.
An export gives those hits back, and an audit shows the difference.
