# N24: a forked client got another process's answer

**Found by.** A model that tested the clients and had not written the code.

**How it showed.** Under `multiprocessing.Pool`, 16 of 210 calls of `epoch(n)` gave another epoch.

**Cause.** The children shared the parent's idle connection.

**Fix.** A transport that finds itself in another process drops its connections.

**Test.** `tests/api/test_client_steering.py`, `test_a_client_that_is_inherited_by_a_fork_dials_anew`.

**Cost.** None.
