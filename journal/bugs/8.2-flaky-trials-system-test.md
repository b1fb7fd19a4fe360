# 8.2: `tests/api/test_trials_system.py` failed now and then

**Found by.** A model that read the records of earlier CI runs.

**How it showed.** "No fresh frames are being counted", or a test that never saw the new setting. Both are one failure: the trial
was refused, and a test that starts it in a terminal then waits in vain. On 0.3.0 it came in 2 of 15 tests on a busy machine.

**Cause.** Neither 4.14 nor 5.9. The test kept a whole demo, with its simulator and compute centre, on two cores. On a busy machine
that took about 185% of them, and results came every quarter of a second with ages around 1 s.

1. Each result then turned stale just before the next came. A trial was admitted on one look, and so was refused by chance, with
   words that were untrue: frames were being counted.
2. The test that pauses the centre left its backlog to the tests after it. While that was being indexed on the same two cores,
   results stayed stale for seconds, and a refusal was right.
3. A stop that is rejected as outdated ends a trial, and is sent again. If that took long, it opened an epoch after the report.

**Fix.** The report waits for such a stop.
A trial begins on the next fresh result, and is refused if none comes within 2 s. The test itself is unchanged.

**Test.** `tests/api/test_trial_client.py`, `test_a_trial_is_refused_if_results_stay_stale_and_not_if_one_is_late`;
`tests/api/test_trial_runner.py`, `test_the_report_names_the_epoch_of_a_stop_that_had_to_be_sent_again`.

**Cost.** The refusal of a trial for stale results takes 2 s.

**Attempts that failed.** The first fix alone left one refusal in 15 tests, right after the centre's return, at a load of 100 on 32 cores.
The test was then eased, by letting its demo run on all cores and by waiting for the centre's backlog. A model that reviewed this undid both.
On two busy cores the backlog outlasted that wait's 180 s, and the tests after it passed amid it. The unchanged test passed 15 of 15 in one run at a load of 90.

**It came back on an overloaded machine.** The demo takes 180% of its two cores at 1,000 frames/s, and no less at 400. With those cores to itself and
the browser, all 15 tests passed. With three busy loops beside them, the page's four failed, for two reasons:

1. Results were 1 to 7 s old, but went on gaining frames. The page showed "No fresh frames are being counted", and the test waited for a trial that had been refused.
   A trial that did begin ran well on such results. So a trial is now refused only if results are stale and gain no frame in 2 s.
   The test is `test_a_trial_runs_on_results_that_are_late_but_gain_frames` in `tests/api/test_trial_client.py`.
2. The starved indexer did not answer in time, so a trial was rightly undecided after the 60 s that the page's test waits. Only more CPU time mends that.

With the three loops, two or three of the four still fail. The demo falls ever further behind, and where the page's words were captured, a trial was refused on results that were 33 s old and gained nothing. Without them, all 15 pass on two cores.
