# N1802: the audit took a tune's halt for a second move

**State.** Fixed.

**Found by.** A model that ran the audit.

**How it showed.** `failing-tunes` can fail `moves_happen_once_and_in_order`, if a tune is ended while its motor runs.

**Cause.** The end of a tune halts its move, as the manual says, under that move's id. The check allowed each id once.

**Fix.** It allows one halt: of the newest move, after its tune was stopped, cancelled or interrupted by a command. A second halt,
an earlier one, one after a turn by hand and a repeated move are still breaches.

Another model found that this also excused the halt of a move that had settled. It no longer does.

**Test.** `test_a_tunes_move_may_be_halted_once_and_only_for_its_end` in `tests/test_audit_runs.py`.

**Cost.** None.

**Rank.** 3
