# N540: an endless user metric was called hung late if its threads were short-lived

- **Found by** a model that reviewed the fix of N492, which caused it.
- **How it showed:** With `timeout_s = 2`, a loop that starts a thread pool in each round was shown as hung after 67 s, and a plain loop after 5 s.
- **Cause:** Processor time was summed over the living threads, so that of a thread that had ended was lost.
- **Fix:** It is read for each process, which keeps the time of its ended threads and children. Threads are read only to see whether one wants a core.
- **Test:** `user_metrics/runner::a_function_that_computes_for_ever_in_threads_that_end_is_hung_in_time`. Without the fix the function computed for 36 s. The case passes on real processes.
- **Cost:** None.
