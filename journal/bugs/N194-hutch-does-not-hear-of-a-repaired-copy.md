# N194: the hutch does not hear of a repaired copy

- **Found by** a model that reviewed the fix of N179 on real processes, and had not written it.
- **How it showed:** A dead archive node is replaced by a new one, and repair copies an earlier experiment there. Then the other old one is lost. An export at the hutch
  exits with 1, and calls 493 of 2,256 hits lost. On the new node's machine it has them all.
- **Cause:** Each change to an earlier experiment's nodes was told once, by whoever made it. Repair told only the giver and the taker.
- **Fix:** `control/members/earlier_lists.py` replaces all such telling. Every 5 s the agents ask each node for the lists on its disk, merge them, and tell each node what it lacks.
  Of an archive node's word they take only that a node of the running archive holds a part. This also reaches an archive node that was away during a hand-over (N181), since nothing is kept in memory.
- **Test:** `test_the_hutch_knows_the_archive_node_that_repair_has_given_an_earlier_experiment` and `test_the_hutch_takes_no_other_change_to_an_earlier_experiment_from_the_centre`, in `tests/members/test_earlier_repair.py`.
  On real processes, after two replaced edge disks, a dead archive node and a hand-over while another was away, the hutch exported 227 of 227 hits.
- **Cost:** One new message, and a connection from each agent to each node every 5 s.
