# 2.22: an etcd that lost its keys was not sealed

**Found by.** A model that tested 0.3.0 on real processes and had not written the code.

**How it showed.** Decisions were gone, and epochs began at 0 again.

**Cause.** The loss showed only as a falling revision, and a commit just after it made a new tip.

**Fix.** Every commit is conditional on the tip's creation, and a deleted or new tip seals the store.

**Test.** `tests/control/test_etcd_harm.py`.

**Cost.** None.
