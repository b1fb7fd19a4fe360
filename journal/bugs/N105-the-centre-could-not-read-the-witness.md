# N105: an export from the centre believed an old store

- **Found by** a model that tested the operator's tools on real processes, and had not written the code.
- **How it showed:** With the centre's secret and a store that had been rolled back, `export --epoch 0` exited with 0, and 378 of 455 hits were in no
  file. Every such export also idled for 10 s.
- **Cause:** Asking a keeper and raising its watermark were one message, which only the hutch may send.
- **Fix:** Asking has its own message, `AskKept`, which the centre may send.
- **Test:** `test_the_centre_may_ask_for_the_watermark_but_not_raise_it` in `tests/net/test_ranks.py`.
- **Cost:** One more message.
