# N1882: Going back to an earlier `data` hid the copies that repair had made

**State.** Fixed.

**Found by.** A model that had not written the code, and tested on real processes.

**How it showed.** `data` was changed, both edge nodes were replaced, and the edit was undone. The first experiment then called all its
frames lost, and its export failed. Nothing was deleted.

**Cause.** The new nodes held it under its identity below the later `data`, and started on empty folders below the earlier one.

**Fix.** A node that has such a folder refuses to start, and says what to move where. The manual says to go back by the experiment's
identity, which needs no move. Linking the folder unasked was not done: whoever reuses a `data` for a new experiment would get the old one.

**Test.** `members/earlier_experiments::going_back_to_an_earlier_data_is_refused_until_the_copies_that_repair_made_are_moved` fails without
the fix.
In the finder's case both nodes now refuse. The move was not tried there.

**Cost.** None.

**Rank.** 2
