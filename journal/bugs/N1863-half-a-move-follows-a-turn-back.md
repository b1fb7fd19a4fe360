# N1863: the waiting half of a move follows a turn back by hand

**State.** Fixed.

**Found by.** A model that read the code. Another showed it in virtual time.

**How it showed.** The store hung between a move's gateway knob and its motor record. A person turned that knob back to just where it had been, and the record was still written. A turn to another place ended the move.

**Cause.** `Clearance` took a knob at its old place for one whose move had not been sent.

**Fix.** The sequencer already notes the knobs that it has seen away from their place. One of those that is not at its target now ends the move, wherever it is. Readings within the readback's lag
of the first that showed it away clear no move, since a late one could look like a turn back.

**The rest.** If no agent saw the knob away, it still looked like one that was never sent. Since the fix of N3329, an agent commits that such a move has begun before it tells the gateway, and a successor does not make the rest of it. `control/mixed_moves::a_new_agent_does_not_make_the_rest_of_a_move_whose_first_half_was_turned_back` failed before that.

**Test.** `control/records_in_outages::the_waiting_half_of_a_move_heeds_a_gateways_knob_that_was_turned_back`, with the store away for 3 to 31 s. It failed on 0.6.0.

**Cost.** None.

**Rank.** 2
