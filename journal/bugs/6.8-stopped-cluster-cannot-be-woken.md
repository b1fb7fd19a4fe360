# 6.8: some stopped clusters could not be exported

- **Found by** a model that tested the operator's tools, and had not written the code.
- **How it showed:** With `machine` as a label, export said that the records were elsewhere. In a read-only or full folder it ended with a traceback.
- **Cause:** Only `machine` was tested against this machine. The woken nodes kept their logs in the data folder, and SQLite wrote there.
- **Fix:** The host of a node's address counts too. Logs and a copy of the store go into `TMPDIR`, and a read-only folder is not stamped.
- **Test:** `adapters/export_whole::a_machine_with_a_label_is_exported_and_a_full_disk_is_named` and
  `::reading_a_stopped_cluster_writes_neither_logs_nor_the_store`. A read-only bind mount was tried by hand.
- **Cost:** None.
