# N320: two pasts gave one port to two nodes

- **Found by** a model that reviewed the fix of N243 on real processes, and had not written it.
- **How it showed:** A backup was put back with the link down, and a node was added at the address of one that the hutch had forgotten. When the link returned, both archive nodes ended with
  "2 nodes use" and never started again. Since N243 the hutch got that list too.
- **Cause:** Any two lists of members can be merged, but the result was checked like a cluster file.
- **Fix:** Of two nodes on one port, the one in service keeps it. The other keeps its name and has no real address.
- **Test:** `test_a_new_node_may_have_the_address_of_one_that_the_hutch_has_forgotten`, in `tests/members/test_backups.py`, and the finder's case.
- **Cost:** The forgotten node can run only once it has been added again at another address.
