# N2780: a backlog of short series never cleared, and held up the centre's current results

**State.** Fixed.

**Found by.** A model, in an hour's run with a new series every 3 s, in which the centre was away for 20 minutes.

**How it showed.** After the centre's return, the leading ledger's `outcomes_unsaved` rose to its limit of 50,000 in eight minutes, and stayed there. Workers had answered 94,000 hits by then, several times the backlog.
Old epochs turned final no faster than new ones opened. The outcomes of the current epoch waited in the same queue, so new epochs did not turn final either. No count was wrong.

**Cause.** A batch of outcomes holds one run. The saver joined only packets of one run that lay side by side in its queue, so outcomes of many runs, mixed, took a save each. Once the queue was longer than 15 s,
the dispatcher took its outcomes for lost and sent their hits again, which made the queue longer.

**Fix.** A save takes all that is due of its run, and every other save is for the newest run. The 15 s count from the save, and no longer from the answer.

**Test.** `ledger/outcome_saver::one_save_takes_all_that_is_due_of_a_run`, `ledger/outcome_saver::the_newest_run_and_a_backlog_do_not_wait_for_each_other` and `ledger/dispatch::outcomes_are_kept_until_the_log_takes_them`.

**Rank.** 2
