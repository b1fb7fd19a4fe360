# N3761: `beamloop status` hid a new warning

**Found by** CI: `api/advice_system::a_wrong_centre_is_named_and_corrected_once` failed. Alone on quiet cores it failed three times in ten.

**How it showed.** The result warned of a wrong beam centre, and `status` showed no warning and said that nobody needed to act.

**Cause.** `status` left out all of the result's warnings, because the conditions repeat them. But a condition begins only when its cause has been there for 2 s.
The test passed where the command took that long to start.

**Fix.** The panel keeps each warning that no condition covers yet. The test on real processes is unchanged.

**Test.** `api/unlisted_warnings`.
