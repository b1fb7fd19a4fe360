# 2.6: a late agent poisoned the witness

**Found by.** A model that tested 0.3.0 on real processes and had not written the code.

**How it showed.** An agent heard 1.2 s late that it had the lease. A later rebuild dropped its successor's whole term.

**Cause.** It read the store after its successor had written, and witnessed an entry from there under its own, lower
term.

**Fix.** An agent commits under its lease between reading the store and its first entry. A witness that already has such
an entry is read without it.

**Test.** `tests/control/test_one_history.py`.

**Cost.** One commit more at each takeover.
