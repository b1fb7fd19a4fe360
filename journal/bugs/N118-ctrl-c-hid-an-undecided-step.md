# N118: Ctrl-C hid an undecided step

**Found by.** A model that tested on real processes and had not written the code.

**How it showed.** `beamloop steer jet_um+=5` hung during an outage, and Ctrl-C ended it without a word. The step was made when the
outage ended, and again when the user repeated it.

**Cause.** Only a timeout led to the advice with the command's id.

**Fix.** Ctrl-C and SIGTERM in `steer`, `reindex` and `advice --apply` say that nothing was sent, that the outcome is unknown and how to
ask again, or that the command stands. `try` says so if it could not follow its trial to the end. `reindex` no longer exits with 1 when
the API is lost just after the acceptance.

**Test.** `tests/api/test_interrupted_commands.py`.

**Cost.** Ctrl-C during an undecided command exits with 3, not 130. SIGKILL still leaves no word, so a script should give its own `--id`.
