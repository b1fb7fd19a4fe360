# N531: a client kept the epochs of its own moves that a backup had undone

- **Found by** a model that reviewed the fix of N420 on real processes, and had not written it.
- **How it showed:** A Python client had moved since its last look. A backup was put back, and a colleague moved. Every move of the client was rejected, and later a step was accepted against an epoch that it had never seen.
  `wait_for_verdict` waited for the epoch after the undone move.
- **Cause:** The client kept bare numbers from its own commands, and dropped them only if it saw the current epoch fall.
- **Fix:** That rule is gone. Each number is kept with the result or command that it rests on, and is used only if the cluster still has that (`api/known_epochs.py`). A decided command that the cluster no longer knows is not named in `after`.
- **Tests:** `test_a_client_forgets_its_own_moves_that_a_backup_has_undone` and the one after it, in `tests/api/test_new_cluster.py`. The original case ran again on real processes.
- **Cost:** One more request before a command that follows another, before a wait for a verdict, and at the end of a trial. A number that cannot be checked, since no API answers, is taken to hold.
