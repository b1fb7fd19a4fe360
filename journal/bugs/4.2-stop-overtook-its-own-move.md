# 4.2: Stop overtook the page's own move

**Found by.** A model that tested the page in a browser.

**How it showed.** With the store paused, Move and then Stop gave "Nothing is moving", and the motor then travelled the whole way.

**Cause.** The stop could be decided before the move, and its rejection was taken as final.

**Fix.** A command can be withdrawn by its id: it is then rejected for good, unless it was accepted before. The page and the
Python client withdraw their undecided commands, and only then send the stop.

**Test.** `tests/api/test_dashboard_commands.py` and `tests/api/test_client_steering.py`, the tests of a move that is still on its
way; `tests/control/test_withdrawals_and_permits.py`.

**Cost.** Commands have the field `withdraw`. A stop takes one more round trip while another command is undecided.

**Attempts that failed.** Sending the move again until it is decided, and stopping afterwards, was considered: it starts the motor
that the person has just asked to stop.
