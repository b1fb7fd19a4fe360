# N2021: restarts and takeovers grew with the experiment's age

**State.** Fixed for the ledger. The agent's part is in [the entry on packed history](../packed-history.md).

**Found by.** A model, in a run of 50 minutes with real processes.

**How it showed.** At 4,900 epochs, results were fresh 74 s after every process was killed. In a young cluster it took 11 s.

**Cause.** By the code, not by a profile of that run: the ledger loaded every epoch from a file of its own, read every saved final result from the log, and
wrote every result back to the restarted control store before it published.

**Fix.** It does all three for the recent epochs only: see [old epochs on disk](../old-epochs-on-disk.md). At 218,300 epochs a restart took 10 s, without a real agent.

**Test.** `tests/ledger/test_old_epochs.py`: `test_a_takeover_or_a_restart_does_not_go_through_the_old_epochs`, and
`test_a_store_that_has_restarted_gets_the_recent_results_back_without_reading_the_old_ones`.
