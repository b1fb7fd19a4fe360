# A plug-in that starts slowly was killed for each urgent hit

**Found by.** A model that had not written the code, in the outside tests of 0.3.0.

**How it showed.** It answered 60 hits where it could have answered over 100.

**Cause.** Stopping a try kills its child, whatever a new one costs.

**Fix.** No try is stopped if the last child took longer to start than a hit takes.

**Test.** `tests/refine/test_undoable_work.py`.

**Cost.** An urgent hit may wait for one try of such a plug-in.
