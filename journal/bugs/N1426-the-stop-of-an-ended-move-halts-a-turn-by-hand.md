# N1426: the stop of an ended move halted a turn by hand

**State.** Fixed.

**Found by.** A model that had not written the code.

**How it showed.** The store and the active agent died during a move, which arrived. A person then turned that knob, and a stop with `only` of the old move halted it: in the outage, and again once the stop was decided.

**Cause.** Since the fix of N1042, a standby goes by the store's last word. No agent had seen the move end, and a gateway does not say who began a motion.

**Fix.** While no agent reads the knobs, `serve_knobs` reads them itself until its latest move has ended. That takes a new stamp, and then a second of rest. From then on it passes over a stop that is limited to that move. No message has changed.
A turn that begins before then is still taken for the move, and so is any motion after the gateway itself has restarted. In doubt the motor halts.

**Test.** `tests/control/test_halts.py::test_the_stop_of_a_move_that_ended_unseen_leaves_a_later_turn_by_hand_alone`, which failed without the fix. `test_a_gateway_that_no_agent_has_read_still_halts` guards the other side.
On real processes the gateway was stopped twice before the fix, and never after it.

**Cost.** Four readings a second in such an outage.

**Rank.** 3
