# N194: the hutch does not hear of a repaired copy

- **Found by** a model that reviewed the fix of N179 on real processes, and had not written it.
- **How it shows:** A dead archive node is replaced by a new one, and repair copies an earlier experiment there. Then the other old one is lost. An export at the hutch
  exits with 1, and calls 493 of 2,256 hits lost. On the new node's machine it has them all.
- **Cause:** Repair writes the joined list of members only to the giver and the taker. An archive node has no right to tell the hutch, so the agent would have to ask.
- **Open.** No fix was tried.
- **Test:** `test_the_hutch_knows_the_archive_node_that_repair_has_given_an_earlier_experiment`, in `tests/members/test_earlier_repair.py`, is an expected failure.
