# N3043: on two slow cores, the demo's trials and tunes may not finish

**State.** Open.

**Rank.** 3

**Found by.** A model that reviewed the changed tests of release 0.7.0.

**How it showed.** The tests of trials and tunes failed on a slow host, and were given more cores. Nothing then tested two.

**Cause.** The demo fills two cores, and [drops frames](8.2-flaky-trials-system-test.md) if they are slow. No fix was tried.

**Test.** `tests/api/test_demo.py::test_on_two_cores_a_trial_and_a_tune_come_to_their_answers`. It may fail, since its outcome depends on the host.
