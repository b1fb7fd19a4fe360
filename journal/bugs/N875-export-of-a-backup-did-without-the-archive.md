# N875: the export of a backup did without the archive

**State.** Fixed.

**Found by.** A model that tested upkeep.

**How it shows.** A backup was put back while the archive was down. `export` exited with 0, and lacked 152 of 262 acknowledged hits.

**Cause.** It failed only for silent edge nodes, and took the hutch's word for what exists.

**Fix.** A start that has read all that the archive holds notes so in the store. Without that note, or if the hutch is stopped, an export fails while
enough archive nodes are silent to hide both copies. `--without` takes archive nodes. Failing at every silence of the archive was rejected: a hutch that
has kept running knows all that exists, and must be able to export while the link is down.

**Test.** `tests/adapters/test_export_of_a_backup.py`.

**Cost and limits.** After a harmless cold start with the link down, an export needs the link or `--without`, until the hutch next starts with the link up.
