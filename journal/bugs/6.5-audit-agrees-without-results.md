# 6.5: `audit` agreed about what it had not compared

- **Found by** a model that tested the operator's tools, and had not written the code.
- **How it showed:** `agrees` with 12 of 13 epochs unpublished, and epochs.csv dropped them.
- **Cause:** 6237a3b excused unpublished epochs, to get past a race: a stop ended all nodes at once, so the agent could open an epoch that no ledger
  saw.
- **Fix:** An epoch without a result, frames that the last result never reached, and stored frames in no epoch are differences. A running cluster is
  judged up to the watermark at the start, after up to 5 s. An orderly stop waits for the watermark, stops the agent, and waits for the ledger. The
  demo stops its lanes first. The tables list unpublished epochs.
- **Test:** `ledger/audit::an_epoch_that_no_ledger_has_reached_is_named`, which replaces the test that 6237a3b added, the two after it, and
  `deploy/up::an_orderly_stop_waits_for_the_result_of_an_epoch_that_has_just_opened`.
- **Attempts that failed:** The demo's audit still failed now and then, by one beat's frames. The waits were blamed first, and now go on for up to 15 s
  each while the store shows progress. The true cause was the fix of 6.2: it applied a watermark that the edge nodes had kept and the ending agent had
  never committed. The witness is now applied only where it shows the store to be old
  (`adapters/export_whole::a_watermark_that_was_kept_but_never_committed_is_not_held_against_the_results`).
- **Cost:** A stop takes a few tenths of a second longer, and up to 6 s longer if the store or the ledger is gone. `audit` exits with 1 on a cluster
  that was stopped while frames flowed.
