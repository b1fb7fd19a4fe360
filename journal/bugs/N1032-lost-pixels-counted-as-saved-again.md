# N1032: lost pixels counted as saved again

**State.** Fixed.

**Found by.** A model that had not written the code.

**How it showed.** A wiped ledger that started while the archive was away counted the lost pixels of 899 hits as `two`.

**Cause.** Only a live archive node said what is lost, and until then a trimmed batch passed for whole.

**Fix.** Each edge node keeps the archive's last word in its folder. A ledger that has heard no word since it started goes by those.

**Test.** `tests/ledger/test_lost_archive.py`, `test_lost_pixels_stay_lost_for_a_wiped_ledger_while_the_archive_is_away`, in which
every edge node restarts too. It was seen failing without the fix. The finder's case then passed once on real processes.

**Cost.** An edge node that was away all the while that a restored archive was up keeps the old word. A ledger that starts then
calls those pixels lost until the archive answers.

**Rank.** 2
