# N265: two ledgers deposed each other for minutes

- **Found by** a model that tested the core on real processes, as a lead: 10,000 epochs on shared cores gave 37 takeovers.
- **Cause:** The work of a takeover grows with the epochs, and keeps the ledger from renewing its lease. Once that takes over 0.6 s, the other ledger takes over and does the same.
- **Fix:** A ledger that is deposed before its 30th commit gives the other twice as long, up to 20 s, for the next minute. A process that has ended is replaced as soon as before.
- **Test:** `test_ledgers_that_are_silent_while_they_take_over_do_not_depose_each_other_for_ever` in `tests/ledger/test_many_epochs.py`. On real processes with 10,000 epochs on free cores, each pause then gave one takeover.
  Results kept turning stale for 9 s after one pause, and for over 100 s after the next. The run on shared cores was not repeated.
- **Cost:** If both ledgers are paused in quick turns, a takeover can take that much longer.
- **Left:** The work itself, which makes results stale but never wrong. One part of it, the best setting, is fixed in [N493](N493-best-setting-kept-results-stale.md). No fix was tried for the rest, which is an expected failure in the same file.
