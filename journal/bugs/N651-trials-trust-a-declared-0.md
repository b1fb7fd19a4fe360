# N651: trials trust a declared `upset_s = 0`

**State.** Fixed for knobs of the kind `jet`. A wrong `kind` is still believed.

**Found by.** A model that ran the trial benchmark: see [upsets in trials](../upsets-in-trials.md).

**How it shows.** If such a knob does upset the jet in one direction, up to all trials between equal settings name a winner.

**Cause.** The declaration spares a trial its waits and [its long stays](N650-trials-trusted-a-knob-that-seemed-calm.md).

**Done.** The manual no longer urges that declaration for speed, and a trial's verdict says in `held_s` how long the settings were kept.

**Tried.** Long stays without waits for these knobs too. Each cell is of 60 quick trials in virtual time, with a limit of 120 s and limits of 2.2 deviations.

| The slowest upset that is feared | None, as today | 3 s | 30 s |
|---|---|---|---|
| Wrong: down 20%, back over 2 s | Not run | 7% | 0 |
| Wrong: down 20% for 3 s | Not run | 13% | 0 |
| Wrong: down 30%, back over 30 s | 100% of 40 | 100% | 2% |
| A real 20% is named, and its median | 100%, 18 s | 98%, 48 s | 28% |
| The same in an ordinary trial | 72% | 65% | 0 |
| Twofold on 38% over 18 s is named | 100%, 11 s | 100%, 24 s | 55%, 101 s |

The second column does not keep the 5%. The third does, and is a fix: `Alternation` would feed and ask its `Fading`s without a wait too.

A simpler cure was tried on the present rule: `KnobMemory.trial_wait_s` loses its exception for 0. Then none of 40 quick trials was misled by the upset of the test below, and a real 20% took a median of 220 s in place of 11 s.
But it failed 15 of the first 40 tests of `tests/api/test_trial_runner.py`, and cannot meet `test_a_change_of_a_fifth_takes_seconds`, which allows 14 s. No cure can, since for that long a slow dip
gives the frames of a change. So it waits for a decision to give up those times, in the tests, the audit and the tutorial.

A cure that would leave calm trials quick was calculated too: drop the trust once the trial's own stays fade. Where the coin keeps a setting for two stays, the second is compared with the first.
Each cell is the share of 200 quick trials between equal settings that are misled all the same, if every one that loses the trust ends well.

| The bar takes the trust from | None, as today | 10% of calm trials | 50% |
|---|---|---|---|
| Halved, back over 1 s | 100% | 18% | 7% |
| Down 20%, back over 2 s | 99% | 78% | 44% |
| Down 30%, back over 30 s | 100% | 83% | 50% |

For the last two that is little better than a coin, so it was not built. The demo, the audit and the API's tests all declare 0 for the jet's own knob, and rely on its times.

A third cure was weighed and not built: believe 0 on a knob of the kind `jet` only once it has been measured. Every cluster file that declares 0 would get trials twenty times as long.
One outside case that must pass needs 12 stays within 20 s of such a knob, and eleven more run trials on one. The same error would remain under a wrong `kind`.

**Fix.** The third column of the first table. A knob of the kind `jet` that declares 0 is spared the waits, but its answer needs the confirming turns.
Its first stays are as quick as before, so the outside case that needs 12 of them within 20 s is not touched. A confirming turn lasts at least 2 s, since each costs a fit.

| Quick trials in virtual time, with the default limit | Trials | Now |
|---|---|---|
| Wrong: down 20%, back over 2 s; down 20% for 3 s; down 30%, back over 30 s; halved, back over 0.1 s | 40 each | None |
| Wrong: halved, back over 1 or 3 s; halved for 3 s | 60 each | None |
| Twofold on a calm jet: named, and the median | 40 | 100%, 77 s |
| A real 20% | 40 | 90%, 172 s. It was 100%, 11 s |

**Cost.** Those times. The simulator knows that its own knobs with `upset_s = 0` make no upset, so it gives them the kind `timing`, and the demo's trials are as quick as before. Two fixtures of the API's tests do the same.

**Test.** `test_an_upset_that_was_declared_impossible_is_seldom_taken_for_a_change` in `tests/verdicts/test_quick_trials.py`, which was an expected failure, and the case with 0 of
`test_the_end_of_an_upset_that_outlasts_the_wait_decides_nothing` in `tests/api/test_trial_runner.py`.
