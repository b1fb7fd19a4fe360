# 4.14: a trial left the untested setting

**Found by.** Two models, which tested steering and the cluster.

**How it showed.** So it did after a failover of the agent, a second arming, Cancel without a ledger, and a lost store.

**Cause.** The trial read its epochs from results, sent its last move once, believed the cause `hand`, and ended in silence when
its entry was gone.

**Fix.** It reads the agent's record (`api/trial_course.py`). It blames a hand only if a knob is elsewhere, and sends the way back
until it is made or a minute has passed. API processes remember the newest trial, and wind it up if the store has lost it.

**Test.** `tests/api/test_trial_runner.py`.

**Cost.** A running trial reads the store about 40 times a second. A knob that a person turns and puts back without a rest cannot
be told from a restart of the gateway, so the trial then goes back.
