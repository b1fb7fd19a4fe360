# N480: very late batches hid others from the reading of the history

- **Found by** a model that read `History._read_from`, and shown by another in virtual time.
- **How it showed:** A run of very late frames lay in a log, and one more late frame came after the last copy of the results. After the store and the ledger lost their disks, a count fell.
- **Cause:** The history is merged by the position of each stream's next piece. A piece of only late batches makes its stream seem older than it is, so the reading passed for complete
  over windows whose batches lay behind that piece.
- **Fix:** The windows that the first result depends on are found through the frame index, which needs no order. An epoch counts as read only if none of its windows has less than
  was published. Before, only the totals were compared, which other frames could make up.
- **Test:** The two with `very_late` in their names, in `tests/ledger/test_lost_store.py`.
- **Cost:** An epoch with such hidden batches stays unread until the reading reaches them.
