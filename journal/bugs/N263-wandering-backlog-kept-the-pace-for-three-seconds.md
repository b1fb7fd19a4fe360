# N263: a wandering backlog kept the pace for 3 s by chance

- **Found by** the model that reviewed N190, on simulated links. It was not run on real processes.
- **How it showed:** On 21 of 2,500 links that barely carried rows of 2 s, a backlog passed for punctual.
- **Cause:** After a backlog the pace was judged over 3 s, which a link whose speed wanders meets now and then.
- **Fix:** That window grows to 5 s unless the stream has been quiet within it. None of 4,000 such links then passed. A link that keeps the pace for longer is 3.18.
- **Failed first:** Crediting only rows whose first image is the slowest, and forgiving less, changed nothing. A fixed 5 s kept a series of 5 s after a short stall out of every steady epoch.
- **Test:** `test_a_backlog_that_wanders_over_short_rows_does_not_pass_for_punctual` in `tests/adapters/test_dectris_lateness.py`.
- **Cost:** After a backlog that drains within a running stream, results are stale for up to 2 s more.
