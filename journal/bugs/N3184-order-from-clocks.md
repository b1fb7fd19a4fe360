# N3184: clocks ordered the logbook and the acknowledgements

**State.** Fixed.

**Found by.** A model that tested 0.7.0 on real processes.

**How it showed.** Two moves changed places after a failover. One acknowledgement hid the outages of the next hour after
a clock was set back.

**Cause.** The logbook was sorted by time, and one stored time said what was acknowledged.

**Fix.** Commands go by their numbers, and turns by hand between the moves by their epochs. Only the conditions are
placed by time. An acknowledgement is stored for each event that it covers. The time that 0.7.0 stored is turned into
such marks and deleted.

**Test.** `tests/api/test_logbook.py`, `test_moves_and_turns_by_hand_keep_their_order_while_the_clocks_go_backwards`,
and `tests/api/test_losses.py`, `test_an_acknowledgement_hides_no_later_outage_after_the_clock_was_set_back`. The cases
`logbook_shows_moves_out_of_order_after_a_failover` and `acknowledging_hides_later_outages_after_a_clock_step` pass.

**Cost.** One more key for each acknowledged event. During an upgrade, an API process of 0.7.0 does not hear of a new
one's acknowledgements.
