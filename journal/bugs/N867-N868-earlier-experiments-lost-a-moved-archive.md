# N867-N868: earlier experiments lost a moved archive

**State.** Fixed.

**Found by.** A model that had not written the code.

**How it showed.** After the archive moved with its folders, an earlier experiment was not repaired, and `experiment serve` left the archive
out.

**Cause.** Its kept cluster file has the old addresses.

**Fix.** An archive node of the same name has today's line.

**Test.** `tests/deploy/test_experiments.py`, `test_an_earlier_experiment_finds_the_archive_where_it_has_moved`. Both cases pass on real
processes.

**Cost.** A new archive that does not get the old folders needs new names, or the old ones cannot be served from their host.
