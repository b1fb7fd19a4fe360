# N108: a damaged `.cluster.toml` kept `up` from starting

- **Found by** a model that tested the operator's tools on real processes, and had not written the code.
- **How it showed:** With that file empty or a bit flipped, `up` ended at every start. This came with the fix of N17.
- **Cause:** `up` read the file before it rewrote it, and wrote it without a sync. `cluster save` even wrote the user's own file in place.
- **Fix:** Every cluster file is written to a draft, synced and renamed. Today's file stands in for a kept one that cannot be read, as for one that is
  absent, with a warning.
- **Test:** `test_a_damaged_copy_of_the_cluster_file_keeps_nothing_from_starting` in `tests/deploy/test_experiments.py`.
- **Cost:** `cluster save` needs to write in the file's folder.
