# 4.25: "try again" came as 400

**Found by.** A model that tested the clients and connectors and had not written the code.

**How it showed.** A waiting client gave up while no ledger was active. `curl --http2` got 400 for a good command, and an
oversized head got plain text.

**Cause.** Every refusal by a node looked alike. The HTTP parser skips the body of a request that offers an upgrade.

**Fix.** A refusal says whether the request was wrong, and the others give 503. Such a request is parsed again without its offer.
The server's own 400 is JSON.

**Test.** `tests/api/test_statuses.py`.

**Cost.** One more field in the wire's refusal.
