# N502: verdicts come late on a narrow network

**Open.**

**Found by.** A model that ran the release checks.

**How it showed.** On real processes, with a network that carried a fifth of a surge's pixels, two of three verdicts on yield came later than 3 s, in both of two runs.
Release 0.3.0 gave all three in time, though it counted 46 to 47% of the frames and 0.4.0 counted 78%.

**Cause.** Those runs were not traced, but virtual time shows a cause that fits them. [No verdict comes in the first 1.2 s](5.1-upset-jet-gets-false-verdicts.md) of an epoch,
and that time counts only the slices that have frames (`Levels.seconds`). A full network keeps a few stretches of frames and loses the rest.
A rise from 2% to 60% hits is called after 1.2 s with all frames, 2.3 s with half of the stretches, 3.4 s with a third and 5.6 s with a fifth.

**Fix.** None was tried. The wait could count the stretches that were lost, but a verdict would then rest on less of the time in which an upset ends.
That needs the sweeps of false verdicts to be run again.

**Test.** `tests/verdicts/test_lost_stretches.py::test_a_surge_is_called_within_three_seconds`, an expected failure with a fifth of the stretches.
