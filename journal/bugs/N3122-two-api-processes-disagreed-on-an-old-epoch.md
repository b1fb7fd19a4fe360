# N3122: two API processes disagreed on an old epoch

**State.** Fixed.

**Found by.** A model that tested release 0.7.0 on real processes.

**How it showed.** After a takeover, one API process gave a final old epoch without its late frames, for good, and the other gave it with them.

**Cause.** A deposed ledger had saved the new result in the log, but never committed it. Its successor took the log for what was published, so it wrote nothing, and the first API process kept its copy.

**Fix.** A record now names the epochs whose results the store had not confirmed. Those never count as published, so the successor commits the result, and every API process hears of it.
The join of two results no longer depends on their order, and a standby's outdated copy of an old result is joined with the log's before it is written.

**Test.** `test_a_result_that_a_deposed_ledger_has_only_saved_is_published_by_its_successor` in `tests/ledger/test_old_epochs.py`, and the property tests in `tests/ledger/test_deposed_leader.py`.
The case `ages/takeover_leaves_old_epochs_outdated_in_the_api` passes.

**Cost.** The windows of a final epoch are saved twice. A ledger of 0.7.0 ignores the new field, so the fault is possible until every ledger is upgraded.
