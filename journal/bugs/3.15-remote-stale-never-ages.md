# 3.15: `remote.stale` never aged in a client

**Found by.** Two models, which tested counting and the connectors, and had not written the code.

**How it showed.** Ten seconds after the ledger's death, a result said that its yield was 0.1 s old and not stale.

**Cause.** Commit 02a0663 stopped ageing the remote part, so that the audit would find one content for each version, and inverted
the test.

**Fix.** `api/held.py` ages both tiers. The audit leaves both ages out of a version's content, and checks that each is marked.

**Test.** `tests/ledger/test_stalled_indexing.py` has its first assertion again.

**Cost.** Two viewers of one version may see different values of `remote.age_s`, as they do of `edge.age_s`.
