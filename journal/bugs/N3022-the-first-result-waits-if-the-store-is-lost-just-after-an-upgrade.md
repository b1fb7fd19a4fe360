# N3022: the first result waits if the store is lost just after an upgrade

**State.** Open.

**Found by.** A model that read the code for [the upgrade from 0.6.0](../upgrading-from-0.6.0.md).

**How it showed.** It was not seen on real processes. If every store folder is lost before an upgraded ledger has copied its results into the log, the first result waits for the whole history: 13 minutes for a shift.

**Cause.** Nothing then says what was published, and no count may fall below that.

**Fix.** None was tried. It needs a reader for the copies that 0.6.0 kept in a ledger's folder, for a window of a few seconds in one upgrade. Nothing is lost, and no answer is wrong.

**Test.** The expected failure `ledger/lost_store::the_current_result_does_not_wait_for_the_history_though_the_log_has_no_copy_yet`.

**Cost.** None.
