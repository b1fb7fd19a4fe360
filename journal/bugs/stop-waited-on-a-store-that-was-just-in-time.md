# A stop waited on a store whose answers were only just in time

- **Found by** `test_a_stop_reaches_the_records_however_slow_the_stores_disk_is`, after other changes had shifted its random draws.
- **How it showed:** In virtual time, a stop had not reached the motor records after 15 s.
- **Cause:** Commits took 1.4 to 2 s, against a patience of 2 s that grew only with the third timeout. Each timeout cost about 5 s.
- **Fix:** The store's client waits twice as long as the slowest answer, up to 4 s, until a quick answer resets that.
- **Test:** That one, unchanged, and `test_an_answer_that_only_just_came_in_time_gives_the_next_more_time` in `tests/control/test_store_patience.py`.
- **Cost:** A store node that dies just after a slow answer is left later. It was not tried on real processes.
