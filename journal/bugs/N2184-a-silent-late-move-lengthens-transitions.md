# N2184: one move that starts late in silence lengthens the next transitions

**State.** Open. It is also listed as N3017. This record was written later, from the manual's known issues.

**Rank.** 3

**Found by.** A model that tested the fixes before release 0.7.0.

**How it showed.** A gateway started one move late, and reported neither `moving` nor `tentative` meanwhile. The next 16 transitions were longer by that delay, and results looked older. No frame was put under a wrong setting.

**Cause.** The agent cannot tell a move that starts late from a readback that lags, and allows for the longest lag that it has lately measured.

**Fix.** None.

**Test.** None.
