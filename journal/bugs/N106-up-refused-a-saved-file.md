# N106: `up` refused the file that `cluster save` had written

- **Found by** a model that tested the operator's tools on real processes, and had not written the code.
- **How it showed:** After a retirement, a machine with only workers ended with "keeps its records on edge2" at every start. This came with the fix of
  N17.
- **Cause:** That machine keeps no list of members, and compared the file with its own old copy. A machine that was off during the retirement did so
  too, if it started first.
- **Fix:** A machine with only workers does not check. Any other waits for an edge node on another machine, and refuses at once only if there is none.
- **Test:** `test_a_machine_that_has_missed_a_retirement_starts_on_the_saved_file` in `tests/deploy/test_experiments.py`.
- **Cost:** On several machines, a file that does lack a node makes `up` wait with that message instead of ending.
