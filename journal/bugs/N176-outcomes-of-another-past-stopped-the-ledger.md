# N176: the outcomes of another past stopped every ledger

**Found by.** A model that tested the core on real processes.

**How it showed.** A backup was put back with the link down, and the other past had indexed a shared epoch again. After the next restart of the ledger
there was never a result again, and no alarm said why.

**Cause.** Outcomes of a version that the map lacked waited in memory, and held back the other outcomes of their window. A successor publishes only once
no row below the watermark waits, and this version never came.

**Fix.** Such outcomes no longer wait. Only the ids of their batches are kept, and those are read again when the map brings any new version. A checkpoint
does not count them. A successor loses nothing by this, since it reads the map that its predecessor had.

**Test.** The last two in `tests/ledger/test_other_past.py`.

**Cost.** Those batches are read again at each start of a ledger and each `reindex`, until their epochs have passed that version.
