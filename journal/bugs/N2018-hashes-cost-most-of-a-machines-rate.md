# N2018: hashing raw frames cost most of a machine's rate

**State.** Fixed. The hashes are gone, though one run since saved 6,281 frames a second, and not yet 7,200.

**Rank.** 2

**Found by.** A model that timed releases 0.5.0 and 0.6.0 in turn, on a quiet machine of 32 cores.

**How it showed.** At 2% hits a machine saved 2,700 to 3,300 large frames a second, where 0.5.0 had saved 7,200 to 8,000. Results were almost never fresh.

**Cause.** The fix for N611 hashed every raw frame twice, to notice a buffer that was used again. That cost more than finding its peaks.

**Fix.** A sender lends its pixels, and the lane says when it has done with them. Lent pixels are not hashed. The simulator, replay and the gateways lend theirs.
[The redesign of sending](../sending.md) has the measurements.

**Test.** `tests/edge/test_loans.py`.

**Cost.** A sender that passes its own arrays is as slow as in 0.6.0.
