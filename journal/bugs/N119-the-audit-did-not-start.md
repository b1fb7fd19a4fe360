# N119: `python -m audit` did not start

**Found by** a model that wanted to run it.

**How it showed.** An `ImportError`. Behind it were a `KeyError: 'remote'` in `the_python_client_turns_stale`, and a false breach on etcd.

**Cause.** Its checks had been edited without a run, and CI never ran it. Two check modules imported each other. The check of the centre's age read
a field that the watcher did not record. And etcd's format had gone from 1 to 2.

**Fix.** `audit/runs.py` has what the two modules share. The watcher records the centre's age, so that check now covers the Python client too. SQLite must
name format 1, and etcd format 2. Signed batch headers needed no change. `python -m audit.planted` caught all 73 planted breaches.

**Test.** `tests/test_audit_runs.py` imports every check, and makes one short run on etcd.

**Cost.** About a minute among the tests on real processes.
