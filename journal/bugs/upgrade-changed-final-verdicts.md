# An upgrade turned final verdicts into "Cannot tell"

- **Seen:** On real processes, final calls of 0.4.0 on stays of 3 s became `undecided`. The checkpoint was refused, and the epochs were judged again with the new wait of 4.5 s.
- **Cause:** Published figures stood only for epochs that were still unread when a tenure began. A ledger that had read them first published its own.
- **Fix:** They also stand for every result that is final when a tenure begins, until its counts or its indexing version change.
- **Left:** `compare` judges old epochs by today's rules, so it can be undecided where the final verdict has a call.
- **Test:** `ledger/kept_moves::a_ledger_that_has_judged_all_epochs_anew_with_a_longer_wait_changes_no_final_verdict`.
