# N3141: a stop in an edge outage halted a later turn by hand

**State.** Fixed, but for motor records if the stop is decided by an agent that its halt did not reach.

**Found by.** A model that tested 0.7.0 from outside, on its unchanged programs.

**How it showed.** With one of two edge nodes down, a stop halted the motor. When the node came back 30 s later, the same stop
halted a turn by hand.

**Cause.** A stop that waits for its commit is carried out as a halt. After the commit it was ordered like any other, since
nothing recorded that it had been carried out.

**Fix.** The record is kept where the stop acts. The gateway skips an ordered stop if a halt of the same command, or of the same
move, has covered its knobs since the latest move. So it does not matter which agent sent the halt, which also cures N1864. An
agent leaves out the motor records that have obeyed its halt. Each agent also remembers the stops that the store has shown as
rejected or over, and halts nothing for their retries, which cures the rest of N2720.

**Test.** The last five tests of `control/halts`, and `a_cancel_that_a_standby_has_carried_out_leaves_a_later_turn_by_hand_alone`,
which was an expected failure. The case `stop_in_an_edge_outage_halts_a_later_turn_by_hand` passes unchanged.

**Cost.** A gateway hears of such a stop only as `halt for ID`. One that still runs 0.7.0 hears of it twice.

**The second fix.** An agent that restarted in the outage forgot which records had obeyed. It now keeps that on its disk, with the undecided
stops. The test is the case with restarts of `test_such_a_stop_is_not_written_again_to_a_record_that_a_person_has_started`.

**Changed test.** `control/seeded` required every accepted stop to reach the gateway under its own id, also after its halt. It now
requires one of the two, and forbids both unless a move came between them. Records at rest still get the ordered stop, which
harms nothing: leaving them out failed two tests of `control/slow_commits`.

**What is left.** A motor record does not say who stopped it, and the store takes no note in such an outage. So an agent that the halt did not reach cannot know of it, and halts in doubt. That test's case in which the agents take turns is an expected failure.
