# N1426: the stop of an ended move halts a turn by hand

**State.** Open.

**Rank.** 3

**Found by** a model that had not written the code.

**How it showed.** The store and the active agent died during a move, which arrived. A person then turned that knob, and a stop with `only` of the old move halted it.

**Cause.** Since the fix of N1042, a standby goes by the store's last word. No agent has seen the move end, and a gateway does not say who began a motion.

**Fix.** None was built, for lack of time. The fix of N1042 stays, since a motor that runs on after a stop is worse than one that is halted. Left to try: let `serve_knobs` read the knobs by itself while no agent does, and say that its move has ended.

**Test.** `tests/control/test_halts.py::test_the_stop_of_a_move_that_ended_unseen_leaves_a_later_turn_by_hand_alone`, an expected failure.

**Cost.** None.
