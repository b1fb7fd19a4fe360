# N166: a refused trial began later

- **Found by** a model that tested the clients on real processes, and had not written the code.
- **How it showed:** One API process refused a trial. Another woke from a pause with a copy of the request, and moved the jet unattended.
- **Cause:** Nothing recorded the refusal.
- **Fix:** A refusal is stored before it is answered, and the commit that begins a trial expects none. It is stored by id and content,
  so a corrected request may keep its id.
- **Test:** `test_no_copy_of_a_refused_request_begins_the_trial` in `tests/api/test_trial_runner.py`.
- **Cost:** One small entry in the store for each refusal, which the witness does not keep. An unchanged request needs a new id after a refusal.
- **An older case:** That of the emptied etcd repeats a refused request under one id, and now stops in its set-up. A copy with new ids passes.
