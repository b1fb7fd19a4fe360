# N175: the figures of another past came back

**Found by.** A model that tested the core on real processes.

**How it showed.** A backup was put back with the link down, and both pasts had indexed an epoch again. After the next restart of the store there was no
result until the map had as many epochs as the other past. Final epochs then showed that past's counts: 931 hits where there were 168.

**Cause.** The archive gives back the pledges of every past, and they name epochs by number alone. `kept_figures.recall` put all kept results into the
floor, and `Pledge.finished` finished slices of whichever epoch had the number.

**Fix.** A kept result is recalled, with its windows, only if it fits the map's epoch and is of a version that the epoch has left behind. That is the check
that the saved copy of the results already had. A pledge says where each of its epochs begins, and finishes nothing in another.

**Test.** The first two in `tests/ledger/test_other_past.py`.

**Cost.** One more field in a pledge. Pledges of earlier releases lack it, and still go by number.

**A shared epoch that both pasts indexed again.** This past skips the other's versions, whose kept figures thus passed for ones that it had left behind. A
test in virtual time confirmed that, and it was not run on real processes. Figures of a version above 0 are recalled only if their geometry, cell and indexer are those
that this epoch has for that version. The test is `test_its_figures_of_a_version_that_this_past_has_skipped_stay_out`.
