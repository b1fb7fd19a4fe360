# Small faults of the clients, found by reading

**Found by.** A model that tested the clients and had not written the code. None was seen on real processes.

| Fault | Cause | Fix | Test, in `tests/api/` |
|---|---|---|---|
| `steer jet_um=+5`, a slip for `+=5`, went to 5 | It is a valid number | It is refused, as on the page | `test_commands.py` |
| `advice()` was that of the epoch after the client's own last move | It chose its epoch as `follow` does | It takes the current one | `test_client_steering.py` |
| Ctrl-C could overtake its trial, and a late Cancel could replace another's | One key held every request to end, and only for a trial that was known | Each trial has its own key, which may be written first | `test_trial_runner.py` |
| A stop from a signal handler could wait for ever | It took the lock of the move that it interrupted | A stop takes no turn, and the other locks are reentrant | None |
| The 503 beyond the limit of connections was plain text | It was uvicorn's | It is our own | `test_statuses.py` |

**Cost.** A script that writes targets with a plus sign must leave it out.
