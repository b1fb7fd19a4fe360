# N191: the backlog of an outage got an edited threshold

- **Found by** a model that reviewed the fix of N150 on real processes, and had not written it.
- **How it showed:** The edge nodes were stopped, `min_peaks` was raised in the file, and they were started again. Up to 216 raw hits that had waited, and lay in the old epoch, were stored as blanks.
- **Cause:** A node took the stored watermark for the old epoch's end. It stands still while the edge is down, and the agent then extends the old epoch over the backlog.
- **Fix:** A node that starts with edited settings takes no frames until the agent has said where the edit begins, or for 5 s. The case now keeps 344 hits of 344.
- **Test:** `test_a_backlog_from_the_outage_of_an_edit_keeps_the_threshold_of_the_epoch_that_gets_it`, in `tests/edge/test_settings_of_capture.py`.
- **Cost:** Such a node takes frames up to 5 s later. It takes second copies meanwhile. If no agent answers in that time, the watermark stands in as before.
- **Failed first:** The 5 s ran from the node's start. Another model started one node 15 s before the other, and lost 878 hits so. They now count only while a partner answers.
- **Rejected:** Giving every frame the old settings until the agent has spoken. A node that is edited alone never hears that, and would read the epoch map for each block.
