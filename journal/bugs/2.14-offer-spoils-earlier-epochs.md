# 2.14: an accepted offer spoiled earlier epochs

**Found by.** A model that tested 0.3.0 on real processes and had not written the code.

**How it showed.** After `advice --apply`, an epoch whose geometry was right fell from 959 indexed hits to 120.

**Cause.** An offer reached every epoch with the same panels, or the same cell.

**Fix.** The offer names its epochs (`advice/reach.py`): those whose own advice agrees, and unmeasured ones back to the
last change or sound epoch. The agent adds only later epochs with the same basis, the transitions between, and epochs
without a cell. Nothing is offered unless it indexes more.

**Test.** `tests/advice/test_reach.py` and `tests/control/test_corrections.py`.

**Cost.** Epochs that an offer leaves out are not compared by yield with those that it reaches, until they are named to
`reindex`.
