# N23: a step was accepted in the next experiment

**Found by.** A model that tested the clients and had not written the code.

**How it showed.** A client whose last call was a move stepped in an experiment that it had never shown.

**Cause.** After its own move the client looked by itself, and took on the new experiment.

**Fix.** Only a result that is returned changes the experiment that commands name: see 4.1.

**Test.** `tests/api/test_client_steering.py`, `test_ones_own_move_does_not_lead_into_the_next_experiment`.

**Cost.** None.
