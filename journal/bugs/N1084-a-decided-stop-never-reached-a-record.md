# N1084: a decided stop never reached a motor record

**State.** Fixed.

**Rank.** 1

**Found by** a model that had not written the code.

**How it showed.** The store hung just as a stop was accepted, and an EPICS motor ran on to its target. So did a tune's motor after Ctrl-C, while one of two edge nodes was down.

**Cause.** Before it stops a record, the agent proves its lease by a further commit. Only an undecided stop fell back to a halt.

**Fix.** If that proof takes over 0.2 s, the agent writes `STOP` to the records that move. It does so only within 0.7 s of a time at which its lease was unexpired, so a deposed agent leaves a later move alone. The whole stop follows once the proof comes.

**Test.** `tests/control/test_records_in_outages.py`: the first two tests were seen to fail without the fix, and the third guards a successor's move. On real processes the first case failed before the fix, and both passed after it.

**Cost.** With slow commits, a record may get `STOP` twice.
