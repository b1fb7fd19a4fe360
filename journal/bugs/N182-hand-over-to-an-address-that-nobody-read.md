# A hand-over went to an address that nobody read

**Found by.** A model that tested the operator's tools on real processes.

**How it showed.** `edge0` was retired in one experiment, and its successor took that name at another address in the next.
It was then given a copy of the first experiment, whose readers kept the old address. One more lost disk left 0 of 127 hits.

**Cause.** An entry overrides a line of the cluster file only if it names that line. The taker's entry was made from a
cluster without its retired nodes, so it named none.

**Fix.** `with_taker` is given the lines of the experiment's kept file, and names the one that the taker replaces.

**Test.** `tests/members/test_earlier_experiments.py::test_a_taker_with_the_name_of_a_retired_node_is_read_at_its_own_address`.

**Cost.** None.
