# N221: the watermark of a node that was not put back stretched an epoch

- **Found by** a model that tested the operator's tools on real processes.
- **How it showed:** An edge node was added after a backup, so its folder stayed when that was put back with the link down. The epoch that was open at the backup took in 291 hits of a later
  setting, and was `final` without a warning. If that node had some of the later entries of the witness, the store stayed closed.
- **Cause:** A kept watermark was believed whenever no entry was seen to be missing. Its beat, of another past, also outranked every later one.
- **Fix:** A kept watermark names the entry that it follows, and holds only if the witness has that entry. Beats are compared only within one opening of the store. A watermark that does not hold
  shows that the hutch has forgotten something, so the archive is asked and run numbers are left out. A backup goes on from before a gap with the archive away too.
- **Test:** `test_the_watermark_of_a_node_that_was_not_put_back_stretches_no_epoch`, in `tests/control/test_forgotten_runs.py`.
- **Cost:** A field in two messages and in each line of the file `watermark`. Lines of earlier releases are believed as before.
