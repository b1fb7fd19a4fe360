# N1038: one stop halted later moves by hand

**State.** Fixed.

**Rank.** 2

**Found by** a model that tested the fix of N658.

**How it showed.** With the store dead, each retry of one stop wrote `STOP` to every motor record that moved. So a person's later moves from an EPICS screen were halted.

**Cause.** Only the gateway dropped repeated halts.

**Fix.** Each agent remembers which stops each record has obeyed. A record that was unreachable or ignored the stop is told again, and so is any while a target may be on its way. The page used to ignore Stop while one was undecided, and relied on the retries. A second press now sends a new halt.

**Test.** `tests/control/test_halts.py::test_the_retry_of_a_stop_leaves_a_later_move_by_hand_alone_and_a_new_stop_halts_it` and the next, `tests/api/test_dashboard_trials.py::test_a_second_press_of_stop_in_an_outage_halts_again`

**Cost.** An agent that starts during the outage, or first hears of the stop then, halts the records once more.
