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

**Not covered.** If both pasts index a shared epoch again, the other past twice, its figures for that epoch may show until this past's version is done.
