# N812: an outage of the store during a move wasted settled frames

**State.** Fixed.

**Found by.** A model that tested release 0.5.0.

**How it showed.** Nearly all of a 12 s outage ended in the transition of a move that was under way when it began.

**Cause.** A successor inherited changes only up to the first write of any command's key, even from `started` to `settled`.

**Fix.** It goes on past writes of the commands that the store already holds as under way.

**Test.** `tests/control/test_store_outages.py`, `test_frames_keep_the_setting_of_a_move_that_settles_while_the_store_is_away`.
The tester's case passed on real processes, in one run, with one settled frame in the transition.

**Cost.** None known.
