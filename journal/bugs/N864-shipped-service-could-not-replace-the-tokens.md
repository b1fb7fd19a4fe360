# N864: shipped service could not replace the tokens

**State.** Fixed.

**Found by.** A model that had not written the code, and tested 0.5.0 on real processes.

**How it shows.** A control machine that got a copy of the next experiment's file never started.

**Cause.** `ProtectSystem=full` makes the credentials read-only.

**Fix.** The unit has `ReadWritePaths` for them. Tokens kept only in memory would leave the operator with stale files to hand out.

**Test.** `test_the_shipped_service_may_write_the_tokens_beside_its_cluster_file` in `tests/net/test_tokens.py`. The finder's case passes,
but it reads the unit and leaves out its read-only mount. systemd itself was not run.

**Cost and limits.** The unit must be copied again, and the service's user must own the folder.
