# N1002: dials script lacked earlier epochs

**State.** Fixed.

**Found by.** A model that had not written the code, and tested 0.5.0 on real processes.

**How it shows.** After `export --epoch 0` and `export --epoch 2 --format nxmx`, `dials.sh` covered epoch 2 only.

**Cause.** Files without pixel flags got no master, and one master was enough for the script.

**Fix.** Such epochs are exported again, and the script is written only if the masters hold every hit.

**Test.** `test_the_first_export_for_dials_gives_earlier_epochs_their_masters` in `tests/adapters/test_export_whole.py`. The finder's case
passes on real processes.

**Cost and limits.** That export writes the earlier epochs' pixels again.
