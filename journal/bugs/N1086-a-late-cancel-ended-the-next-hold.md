# N1086: the late cancel of a cut-off API ended the next hold

**State.** Fixed.

**Rank.** 2

**Found by** a model that had not written the code.

**How it showed.** One API was cut off from the store. The other ended a hold, and a script began the next. Some 6 s later the first API's stop ended that.

**Cause.** Without the store, a cancel is sent as a stop, which was tied to no tune.

**Fix.** The agent knows that stop by its id, and lets it halt, end or overtake nothing once its tune is over. A second tester found that a standby which was cut off too still halted a later move. It now checks as for the stop of one move (`test_a_standby_halts_for_the_cancel_of_a_tune_only_that_tunes_move`, seen to fail before). An agent of 0.5.0 still takes it for any stop.

**Test.** `tests/api/test_tune_endings.py::test_the_stop_that_cancels_a_tune_halts_and_ends_no_other`, seen to fail without the fix. The finder's case was run on real processes only after it, and passed.

**Cost.** None.
