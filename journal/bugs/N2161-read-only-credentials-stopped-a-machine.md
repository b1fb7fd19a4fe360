# N2161: read-only credentials stopped a machine at its upgrade

**State.** Fixed before any release had it.

**Found by.** A model that tested the fix of N1067, and had not written it.

**How it showed.** A cluster of 0.6.0 ran its first experiment, with the control machine's credentials mounted read-only. When that machine was upgraded, the API could not
write the new tokens and ended. `up` then stopped the store, the agent and the ledger too, and exited.

**Cause.** The fix of N1067 replaces the first experiment's tokens at the upgrade, and the API read its tokens back from the files that it had to write.

**Fix.** The API works its tokens out from the secret, and never reads them from the files. If the files cannot be written, it and `up` say so, and go on.

**Test.** `net/tokens::an_api_with_read_only_credentials_serves_this_experiments_tokens`.

**Cost.** None. The tokens still change at the upgrade, so the operator must take the new ones from a machine that can write them.

**Rank.** 1
