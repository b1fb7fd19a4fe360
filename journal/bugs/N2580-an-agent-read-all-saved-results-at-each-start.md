# N2580: an agent read all saved results at each start

**State.** Fixed.

**Found by.** A model, by reading.

**How it showed.** It had not yet: the benchmark of an old control plane had no ledger.

**Cause.** An agent saves which batches of the control log it need not read again. That summary named only its own entries. The ledgers' results and the edge nodes' signatures
are batches of the same kind, so every start read them all: about 1 GB after five shifts.

**Fix.** The summary names every batch of another author that has been read.

**Test.** `control/long_history::a_restarted_agent_does_not_read_the_ledgers_old_records_again`.

**Rank.** 2
