# N1251: one absent batch lost final verdicts

**State.** Fixed.

**Found by.** A model that tested backups saw it twice, after `reindex`, a quick stop and a backup put back. Another model showed it in virtual time.

**How it showed.** A `final` verdict turned into "Too early to tell" once the store and the ledgers had lost it.

**Cause.** A saved result names every batch that its ledger had counted, of any epoch. It was dropped if one of them was away, and counting again does
not give a call back.

**Fix.** It is also taken if its epoch still has the same frames, hits and outcomes in the books.

**Test.** `tests/ledger/test_final_verdicts.py`, `test_a_final_verdict_outlives_the_disks_of_store_and_ledger[3-True]`, which failed first.
`tests/ledger/test_other_past.py` checks that a result with other counts stays out. The first sighting left no script, so nothing ran on real processes,
and it is not proven that it had this cause.

**Cost.** None known.
