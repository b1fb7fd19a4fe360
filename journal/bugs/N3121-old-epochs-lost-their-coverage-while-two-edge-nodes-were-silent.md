# N3121: old epochs lost their coverage while two edge nodes were silent

**State.** Fixed.

**Found by.** A model that tested release 0.7.0 on real processes.

**How it showed.** With 600 epochs, an empty ledger and two silent edge nodes, the old epochs were published as final with 0 frames.

**Cause.** Old results are only in the log. The ledger waited for those records only while they were deferred, and for 90 s at most. It then took the lack of a result for proof that there was none.

**Fix.** While any counted batch of the control log is neither read nor found lost, the ledger publishes nothing of the epochs before the stored head's `old_before`, and refuses questions about them.
Current epochs go on. A store that must be repaired from the log waits for those batches.

**Test.** `tests/ledger/test_records_out_of_reach.py`, with a short and a long history. The case `ages/old_epochs_lose_coverage_while_two_edge_nodes_are_silent` passes.

**Cost.** In that state, an API process that has no copy of an old epoch answers 503. A batch's id does not tell results from the agent's entries, so a silent batch of either has this effect.
