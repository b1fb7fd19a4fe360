# 2.23: the store stayed sealed without need

**Found by.** A model that tested 0.3.0 on real processes and had not written the code.

**How it showed.** It did so while one edge node was 75 ms away, or if a second had stopped 2 s before the store.

**Cause.** The last node always got 0.3 s. And watermarks that one keeper took, but that were never committed, made a
current store look old.

**Fix.** The patience doubles while the store cannot do without that node. Keepers are told which beat was committed,
and only that is compared.

**Test.** `tests/control/test_one_history.py`.

**Cost.** None.
