# N604: both copies in one rack

**State.** Fixed.

**Found by.** A model that read the code and the journal of 0.5.0.

**How it showed.** A frame was acknowledged from one rack as soon as its partner in the other stalled.

**Cause.** `Peers.partners` held out for another machine, but not for another rack.

**Fix.** Saving uses repair's rule, `Peers.keepers`. One rack acknowledges alone only while no node of another is known to accept
copies.

**Test.** `tests/storage/test_what_the_edge_keeps.py`, `test_nothing_is_acknowledged_in_one_rack_while_the_other_answers`.

**Cost.** When one of two racks falls silent, saving waits for a poll to fail, about 1.3 s.
