# N3844: `export --follow` of a backup ignored archive nodes that were added since

**State.** Fixed.

**Rank.** 2

**Found by.** A model that tested on real processes, and had not written the code.

**How it showed.** It ended with status 0, and lacked 105 of 221 hits.

**Cause.** Only a plain export asked the archive for nodes that the hutch had forgotten.

**Fix.** Both ask, and fail with the same words.

**Test.** `adapters/export_of_a_backup::the_archive_tells_of_its_nodes_that_a_backup_does_not_know`. The finder's case passes.

**Cost.** None.
