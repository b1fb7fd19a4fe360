# N1426: the stop of an ended move halts a turn by hand

**State.** Fixed for a move that has arrived at its targets.

**Rank.** 3

**Found by** a model that had not written the code.

**How it showed.** The store and the active agent died during a move, which arrived. A person then turned that knob, and a stop with `only` of the old move halted it.

**Cause.** Since the fix of N1042, a standby goes by the store's last word. No agent has seen the move end, and a gateway does not say who began a motion.

**What failed.** In efedf8a9, `serve_knobs` read the knobs itself while no agent did. After a new stamp and a second of rest, it passed over a stop of that move. That cured the case on real processes.
But another model showed that with a readback 1.8 s late it dropped the accepted stop of a running move. It also missed a rest that only the lost agent had seen, or during which another knob moved.
It was undone, since a motor that runs on after a stop is worse than one that is halted.

**Fix.** The gateway reads the knobs itself again while no agent does, but believes only a rest *at the targets*, for half a second (`control/arrival.py`). No late readback can show that too soon.
The agent sends the tolerances with each move. After such an arrival, the gateway passes over a stop of that move, and still obeys a stop of everything. While an agent reads, nothing has changed.

**Test.** `tests/control/test_halts.py::test_the_stop_of_a_move_that_ended_unseen_leaves_a_later_turn_by_hand_alone`, which was an expected failure. The test before it guards against the failure above. It was not run on real processes.

**What is left.** In doubt the motor is halted. That is so after a move that stalled, if the turn by hand begins within a second of the arrival or of the agent's loss, if another knob never rests, and with a gateway or agent of 0.7.0. The stall is an expected failure of the same test.

**Cost.** Four readings a second during an outage of the agents, until the move has arrived.
