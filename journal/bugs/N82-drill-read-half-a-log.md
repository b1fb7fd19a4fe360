# The drill took a read that broke off for missing copies

**Found by.** The fixer saving saw the checks fail, and the tester r-saving found why. Both are models.

**How it showed.** On a network of 40 Mbit/s, a drill over several machines said that 1,086 acknowledged frames had one
copy, and that the final counts differed from a recount. Read from the disks, all 14,317 had two copies at the edge,
also by the drill's own rule.

**Cause.** The drill reads each log over the network. After 2 s of silence it gave up on that node, and judged by the
part that it had.

**Fix.** It takes the read up again, and gives up only after five tries in a row that bring nothing.

**Test.** `tests/sim/test_reading_back.py`.

**Cost.** A node that dies while it is read delays the record by some seconds.

**What is left.** The last results are taken before the logs are read. If lanes are still sending then, the recount is
ahead of them and the check fails. It errs only towards failing, and docs/drills.md says so.
