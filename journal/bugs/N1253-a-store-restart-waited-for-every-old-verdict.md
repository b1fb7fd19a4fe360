# N1253: after a restart of the store, results waited for every old verdict

**State.** Fixed.

**Found by.** A model that ran a long shift on two loaded cores.

**How it showed.** Results were stale for about 70 s at 7,242 epochs, and for 7 to 10 s at 2,200.

**Cause.** A store that restarts may have forgotten commits. The ledger worked every epoch's result out again, with its verdict, before it published any.

**Fix.** Beyond the newest 200 epochs, a saved final result whose counts and indexing still hold only gets a new version. It is worked out again
afterwards, as after any failover.

With 1,000 epochs, under a profiler, that step's processor time fell from 2.5 to 0.7 s, and from 3.9 to 1.2 s in a ledger that had just started
(one run each). It still grows with the number of epochs. The tester's shift was not run again.

**Test.** `tests/ledger/test_many_epochs.py`, `test_a_restored_store_waits_for_no_old_verdict_unless_its_counts_have_changed`, which failed first.

**Cost.** If the store and all ledgers lose their state together, an old epoch shows its verdict as it was last saved, until its turn comes.
