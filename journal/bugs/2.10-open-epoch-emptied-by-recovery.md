# 2.10: recovery from the archive emptied the open epoch

**Found by.** A model that tested 0.3.0 on real processes and had not written the code.

**How it showed.** The epoch was `final` with no frames, and its frames turned up in a transition.

**Cause.** The watermark lay only in the keepers' files, which are not archived.

**Fix.** The agent also saves it in the witness twice a second while it moves. Such a note holds only behind the entry
that it follows, so that it cannot carry an epoch over a lost boundary.

**Test.** `tests/control/test_one_history.py`.

**Cost.** Two small batches a second. If the whole hutch is lost while frames flow, up to 0.5 s of archived frames go to
a transition.
