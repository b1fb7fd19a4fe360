# N1014: a restart of the store made first copies count as two

**State.** Fixed.

**Found by.** A model that tested the core and had not written the code.

**How it showed.** On a narrow network, after a restart of the SQLite store, a final result gave 5,523 hits two copies. The disks
held 2,811 twice.

**Cause.** After the store has been opened again, the ledger accepts on one report every batch that may have been published. That
took in first copies.

**Fix.** It asks the nodes which second copies they have put off, and leaves those batches out.

**Test.** `tests/ledger/test_rows_ahead.py`, `test_first_copies_do_not_count_as_two_when_the_control_store_restarts`.

**Cost.** One more question at such a takeover: up to 1 s while an edge node is silent.
