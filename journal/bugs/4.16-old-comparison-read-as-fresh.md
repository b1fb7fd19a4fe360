# 4.16: a Bluesky trigger succeeded on an old result

**Found by.** A model that tested the clients and connectors and had not written the code.

**How it showed.** With `against`, a reading 6 s old said that it was 0.4 s old.

**Cause.** `wait_for_verdict` kept its last comparison as it came, while the ledger was away.

**Fix.** It ages what it keeps.

**Test.** `tests/api/test_client_steering.py`, `test_a_comparison_ages_while_the_ledger_says_to_try_again`.

**Cost.** None.
