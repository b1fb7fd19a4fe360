# N1032: lost pixels counted as saved again

**State.** Open.

**Found by.** A model that had not written the code.

**How it showed.** A wiped ledger that started while the archive was away counted the lost pixels of 899 hits as `two`.

**Cause.** Only a live archive node says what is lost, and until then a trimmed batch passes for whole.

**Fix.** None tried yet. The edge nodes could store the archive's last word.

**Test.** The expected failure in `tests/ledger/test_lost_archive.py`.

**Cost.** None.

**Rank.** 2
