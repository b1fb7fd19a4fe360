# 6.2: `export` left out hits that lay in no epoch

- **Found by** a model that tested the operator's tools, and had not written the code.
- **How it showed:** Exit 0, with 305 of 461 acknowledged hits in no file after the store went down, or was restored from a backup. A plain Ctrl-C
  cost 21 of 644.
- **Cause:** The export asked only for the ranges of the map's epochs, and believed a stopped store.
- **Fix:** It also asks for the gaps before, between and after the runs, and writes their hits into `unplaced/`. A running cluster first gets 5 s to
  place them. A stopped store is completed from the witness. A receipt names the batches that it read, so a later batch is noticed without a ledger.
- **Test:** `adapters/export_whole::hits_beyond_the_watermark_and_of_an_unknown_run_are_written_apart_and_in_order` and
  `::an_emptied_store_is_not_believed_and_epochs_without_a_result_keep_their_rows`.
- **Cost:** `AskRange` can span runs. An export asks one more question for each run, and a resumed one asks one for each part. Receipts of 0.3.0 are
  not used.
