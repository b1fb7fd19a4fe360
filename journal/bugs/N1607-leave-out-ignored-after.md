# N1607: `leave_out` and `take_back` ignored `after`

**State.** Fixed.

**Rank.** 3

**Found by.** A model that read the code, as a lead.

**How it shows.** They were accepted though the command that they named in `after` was undecided.

**Cause.** They skipped every check of their turn, and not only that of the epoch.

**Fix.** They are checked for it too.

**Test.** The refusals in `tests/ledger/test_left_out.py`.

**Cost and limits.** None known.
