# N2163: a backup with hard links makes the original folders look like copies

**State.** Fixed.

**Found by.** A model that tested the fix of N607 on real processes, and had not written it.

**How it showed.** The hutch was stopped, `cp -al data links` was run, and it was started with the link down. The store waited for the archive, though nothing had been put back. `chown -R` did the same.
With the link up, results were fresh 6 s after the start that followed `chown -R`. Deleting `origin`, or starting the next experiment, ended the wait.

**Cause.** A new link or owner changes a file's `ctime`, as a copy does.

**Fix.** Beside each marker the node makes an empty folder, and notes its time of birth. If that still holds, the folder is the original. Where the file system has no such time, all is as before.

The marker's own time of birth was the first idea, and is wrong. A backup made with `cp -al` shares that file, so it would pass for the original once it was put back. Folders cannot be linked.

**Test.** Four more cases of `test_a_real_folder_is_told_from_its_copy`. Two failed without the fix, and two put such a backup back.

**Rank.** 3
