# Jets that flip between two levels got false verdicts

**Found by.** A model that tested verdicts, as a lead. The model that fixed it confirmed it in virtual time.

**How it showed.** A jet that halves or doubles every 4 to 15 s got 5 to 7% false verdicts, and 10% with moves of 1.5 s.

**Cause.** A step during a move was expected at any size, so one of exactly twofold still counted as evidence. Steps within 0.25 s of the move, which are never found, were left out.

**Fix.** A shift keeps the sizes of its last 16 steps, and expects those again at the rate at which it has seen them. A step that may have ended an upset is not kept.

**Test.** `tests/verdicts/test_flipping_jets.py`. It was not run on real processes.

**Cost.** On such a jet, changes of the size of a flip are mostly not called. No rule can tell them from a flip during the move, and the same file has that as an expected failure.

**What failed.** Adding the 0.5 s to the chance of a step of any size silenced a change of 1.3 times on a steady jet. Sharing one rate between both kinds learned too slowly: 4.2% were false, most in the first moves.
