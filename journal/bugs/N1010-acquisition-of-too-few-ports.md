# N1010: an acquisition of too few ports was in no result

**State.** Fixed.

**Rank.** 2

**Found by.** A model that tested the first fixes of this round.

**How it showed.** Its 200 shots were neither captured nor missing. One lost frame also ended the counting of strays.

**Cause.** A stray counted only if it followed the last frame without a gap.

**Fix.** Any stray of the running acquisition counts. An acquisition of strays alone gets its run when its port sends a later one with the others, since until then they may only be late.

**Test.** `tests/adapters/test_jungfrau_acquisitions.py`.

**Cost.** Until then only an alarm tells of it.
