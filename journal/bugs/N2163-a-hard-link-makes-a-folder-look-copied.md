# N2163: a backup with hard links makes the original folders look like copies

**State.** Open. The manual says so.

**Found by.** A model that tested the fix of N607 on real processes, and had not written it.

**How it showed.** The hutch was stopped, `cp -al data links` was run, and it was started with the link down. The store waited for the archive, though nothing had been put back. `chown -R` did the same.
With the link up, results were fresh 6 s after the start that followed `chown -R`. Deleting `origin`, or starting the next experiment, ended the wait.

**Cause.** A new link or owner changes a file's `ctime`, as a copy does.

**Fix.** None was tried. A file's time of birth would tell them apart, where the file system has one.

**Test.** None.

**Rank.** 3
