# N3302: a passing error erased the checkpoint

**State.** Fixed.

**Found by.** A model that read the code of 0.7.0. Another showed it on real processes.

**How it showed.** The ledger had no file descriptor free for 2 s while a viewer asked about an earlier frame. It deleted its sound checkpoint, and counted the whole experiment again.

**Cause.** Every failed read counted as damage, even that of a copy for another ledger. And the ledger erased the file for any `Corrupt`, whatever had raised it.

**Fix.** Only `CheckpointDamaged` erases it: a failed checksum, a malformed file, or one of another release or past. After any other failed read the ledger starts again from the file,
since the read's caller may have left work half done. A failed copy for another ledger concerns nobody else. If 17 starts fail within ten minutes, which takes 30 s at least,
the error does not pass, and the file goes after all.

**Test.** `tests/ledger/test_passing_errors.py`. The tester's script, `N3302-passing-read-error-erases-the-checkpoint.py`, passes.

**Cost.** A lone ledger whose checkpoint stays unreadable without being damaged is away for 30 s longer. A ledger that cannot open its sockets again still ends, and its supervisor starts it.
