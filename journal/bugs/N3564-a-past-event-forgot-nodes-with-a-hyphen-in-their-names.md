# N3564: a past event forgot nodes with a hyphen in their names

**State.** Fixed.

**Found by.** A model that tested the fix of N3209 on real processes.

**How it showed.** edge-1 was paused, and then edge-2. The past event named only edge-2.

**Cause.** Of sentences that differ only in figures, the last is kept, and the end of such a name was taken for a figure.

**Fix.** Digits after a hyphen or a dot are no figure. A name that is only a number is still taken for one.

**Test.** `tests/api/test_losses.py`, `test_a_past_event_names_each_node_although_the_names_differ_only_in_a_number`.

**Cost.** None.
