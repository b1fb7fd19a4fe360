# N1401: a cancelled trial made its waiting turn

**State.** Fixed.

**Rank.** 3

**Found by** a model, with a table of every ending at every stage of a move.

**How it showed.** A trial was cancelled, or lost its client, while its accepted turn waited for the gateway. The turn was made when the gateway was back, and the trial then returned to the old setting.

**Cause.** A trial keeps its permit for the way back, and only the permit's end dropped an unsent move.

**Fix.** A trial that ends for any reason withdraws its turn number 0, which makes the agent call off an unsent turn. It goes back only if the knobs are at that turn's target. If the turn
never left the agent, no stop is sent, which could halt a person's move, and any change of the knob counts as by hand.

**Tried, and undone.** Commit 7aa78fc7 also took any rest between start and target for the trial's own. A model that tested this turned the knob by hand in the outage, and the trial drove it back.

**Test.** `tests/api/test_every_ending.py`: the cases `trial-cancel-unsent` and `quick-cancel-unsent`, and `test_a_turn_that_waits_for_the_gateway_ends_with_its_trial`, of whose nine cases six were seen to fail
without the fix. On real processes, the lost client's case failed before and passed after. The case of the turn by hand still passes.

**Cost.** If the gateway has begun the turn, and its answer is lost just then, the knob is halted on the way. The trial leaves it there, and says so. A tester showed the same for a lost agent, so a successor now finishes a turn that may have been sent, and the trial goes back. An agent of 0.5.0 makes the turn as before.
