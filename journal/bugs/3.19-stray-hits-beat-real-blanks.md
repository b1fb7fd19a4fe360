# Stray hits made a setting without hits "Better"

**Found by.** A model that had not written the code, in the outside tests of 0.3.0.

**How it showed.** 600 hits that were sent 15 s ahead of the counter won against the real blanks.

**Cause.** A hit beats a blank, whichever frame it is of.

**Fix.** A number under which two different frames arrived enters no rate, verdict or best setting. That does not depend on order, and leaves the rest of the epoch its verdict.

The strays still count in `edge.hits`, under the warning `identity`. Only their arrival tells them from the real frames, and a choice by arrival would let a recount, an export and two ledgers disagree. Letting the blank win a dispute needs no order, but is no cure: a stray blank would then take a real, acknowledged hit out of
the count and the export, and `edge.hits` would fall. The records of the two cases are the same, so no rule on records is right in both.

**Test.** `tests/ledger/test_disputed_frames.py`, with an expected failure for `edge.hits`.

**Cost.** A second bit in an entry's `once_blank`. Disputes in a checkpoint of 0.3.0 stay in its verdicts.

What was left is dealt with in [counts-follow-all-records.md](../counts-follow-all-records.md).
