# 4.10: the verdict on a move between two series was that of an empty epoch

**Found by.** Two models, which tested the answers and the connectors.

**How it showed.** `wait_for_verdict` returned at once, with no frames.

**Cause.** It took the first steady epoch after the move, and any final result as an answer.

**Fix.** `Client._follow` goes on from an empty epoch to the next with the same setting. `follow`, `advice`, `wait_for_verdict`
and `steer --wait` all use it.

**Test.** `tests/api/test_client_steering.py`, `test_the_verdict_on_a_move_between_two_series_is_that_of_the_first_frames`.

**Cost.** None.
