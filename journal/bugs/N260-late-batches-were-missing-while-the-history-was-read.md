# N260: frames that were saved late were missing while the history was read

- **Found by** a model that read the code. It was shown in virtual time, and not on real processes.
- **How it showed:** 20 frames were saved 17 s after their capture, while no ledger ran. A ledger that started with an empty disk listed them as missing until it reached their batch.
- **Cause:** The history took an epoch for read once it was 6 s past its end. But a lane resends a record for 60 s, and a gateway for any time.
- **Fix:** Nothing expires while a batch of frames that no ledger has published is unread, and the backward pass goes on until it has them all. Published ones
  were guarded already, since an epoch is not read until it has its published counts.
- **Rejected:** A margin of 60 s would delay the first verdict of every reading, and still not cover a gateway.
- **Test:** `test_frames_that_were_resent_long_after_their_capture_are_never_called_missing` in `tests/ledger/test_history.py`.
- **Cost:** After a long absence of all ledgers, `missing` waits until the frames of that time are read.
- **Not examined:** After a lost store, the same margin decides when the window at the end of the saved copy has been read.
