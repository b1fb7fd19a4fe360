# N1085: a hiccup of the store left a move of two records half made

**State.** Fixed.

**Rank.** 2

**Found by** a model that had not written the code.

**How it showed.** The store paused for 3 s between the writes to two records. The second was never written, and the trial ended between its two settings.

**Cause.** After the first write, a late proof of the lease counted as a refusal, since trying the whole move again would write the first target twice.

**Fix.** The agent remembers which targets it has written, and tries the rest again as it would any unsent move. A first fix waited between the writes, and caused N1424. If the agent is replaced in that time, the move still fails, as in N655.

**Test.** `tests/control/test_records_in_outages.py::test_a_move_of_two_records_waits_for_the_store_between_them`, seen to fail without the fix. The finder's case failed on real processes before, and passed after.

**Cost.** None.
