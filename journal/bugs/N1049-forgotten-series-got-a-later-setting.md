# N1049: a forgotten series counted under a later setting

**State.** Fixed.

**Found by.** A model that tested the core after this round's first fixes.

**How it showed.** A restarted gateway listed only the series before a forgotten one. All 726 frames of that counted under a setting that was made
after them.

**Cause.** Nothing was searched while the current series was listed last, even if it had ended. A found series then went on from the newest steady
epoch, as if just armed.

**Fix.** An ended series does not hold the search up. A series that is only remembered or found always begins with a transition.

**Test.** `tests/control/test_runs_without_agents.py`, `test_a_forgotten_series_after_one_that_is_still_listed_gets_no_later_setting`, seen failing
without the fix. The case passes on real processes.

**Cost.** None.

**Attempts that failed.** Searching after every ended series gave a stray sender's frames an epoch (seed 5000001). The register must now have a later
series.
