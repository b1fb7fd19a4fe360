# Retiring one of two dead nodes never ended

**Found by.** A model.

**How it showed.** The changelog said to retire one of two dead edge nodes, so that epochs become final. That command
waited for ever "for edge3 to answer".

**Cause.** The advice was wrong, and the wait is right. A batch may lie on just those two. With one retired, the ledger
would take the other for the one silent node that can hide nothing, and call frames missing that may yet come back.

**Fix.** The docs say to retire both, and the command says that it waits for the other to answer or to be retired too.

**Test.** `tests/members/test_failed_nodes.py`.

**Cost.** None.
