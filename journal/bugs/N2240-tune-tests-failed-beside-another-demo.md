# N2240: `tests/api/test_tune_system.py` failed when a second CI ran beside it

- **State:** the cause is in the tests' set-up, and is removed for one run of the tests. The product behaved rightly.
- **How it showed:** Two of its five system tests failed in a CI run. The log is lost, but a second CI had been started on the same machine.
- **Cause:** `demo_process` pinned a demo to two cores that it chose by the number of its pytest worker, and reserved nothing. Two runs
  chose the same cores, and the other workers' processes were free to use them too. A demo needs 1.8 cores. With half of that, about every
  second result is stale. A tune rests while results are stale, so it reaches its limit before it is sure.
- **Shown by** running the file on two cores, on a busy machine, once in each way:

  | On the demo's cores | Outcome |
  |---|---|
  | Only the test and its browser | All five passed, in 130 s |
  | Also a second demo | Three failed, in 424 s. Two tunes ended at their limit of 120 s, and the report that was captured says "Results are stale". Both had nevertheless left the jet within 1.1 µm of the beam. The page's hold was still searching after 60 s |

  Since the first log is lost, it is likely but not proved that its two failures were among these.
- **Fix:** [Each job of tests has cores of its own](../test-tiers.md). A file with a demo gets four: two for the demo, and two for the test and its
  browser. No assertion or limit changed. Two runs on one machine still have to be kept apart with `taskset`.
- **Test:** `tests/tiers/test_tiers.py`, `test_every_job_runs_once_on_cores_that_no_other_is_using`.
