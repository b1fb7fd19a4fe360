# A plain resend raised the warning `identity`

**Found by.** A model that had not written the code, in the outside tests of 0.3.0.

**How it showed.** With one hot pixel, and a pause of one edge node.

**Cause.** Two hits with different checksums were different frames, but a row also holds what its reducer had learnt.

**Fix.** They differ if their times or their numbers of peaks do.

**Test.** `tests/ledger/test_disputed_frames.py`.

**Cost.** Two different hits with one number, one time and equally many peaks go unnoticed.
