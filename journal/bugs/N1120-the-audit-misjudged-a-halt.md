# N1120: the audit called a due halt a breach

**State.** Fixed.

**Found by.** A model that ran the audit.

**How it showed.** `slow-disks` on etcd reported that the motors were told something that was no accepted command.

**Cause.** A second stop had used the id of a first, and was undecided for over 1 s, so the motors were halted as promised. The
check went by the reply to the first.

**Fix.** The check times each distinct stop by itself, with the same limits.

**Test.** The record of that run has no breach on `--recheck`. There is no test in the suite.

**Cost.** None.

**Rank.** 3
