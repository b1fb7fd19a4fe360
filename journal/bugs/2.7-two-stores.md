# 2.7: moving the SQLite store gave two active agents

**Found by.** A model that tested 0.3.0 on real processes and had not written the code.

**How it showed.** The new store was filled from the witness while the old one served. Both agents wrote epochs, and
closed ones shrank at the next rebuild.

**Cause.** A lease fences only within one store, and edge nodes took any term.

**Fix.** Edge nodes keep the highest term on disk, and every commit needs the consent of two, after its entry is
witnessed. A restore claims a term in its store, fences all edge nodes but one with it, and only then reads the witness.
The claim comes first, or a slow second restorer would fence off the store that it had helped to open. A witness that is
already forked follows the later store.

**Test.** `tests/control/test_one_history.py`.

**Cost.** New messages, the file `term`, and one synced write on edge nodes for each term. An old store that is wanted
again must be restarted.
