# N1071: a drifted pedestal passed for beam

**State.** Fixed.

**Found by.** A model that had not written the code.

**How it showed.** On an integrating detector whose pedestal was 0.01 photon high, a shutter that closed at an idle move was called worse.

**Cause.** The fix of [N668](N668-a-move-that-stops-the-jet-has-no-verdict.md) took a background of over 0.002 photons a pixel for beam. A drift under 0.04 is not noticed, and stays in the background.

**Fix.** A frame shows beam only with a background above 0.15, at which a drift is warned of, and if no module has drifted apart.

**Not taken.** The old threshold for detectors without a calibration: a sender may give corrected floats, which drift too. A flag in the rows of counting detectors would be right, but changes the records.

**Test.** `tests/verdicts/test_stoppage.py::test_a_pedestal_that_is_too_high_is_not_taken_for_beam`, which fails without the fix, as does the finder's script on real processes. Both pass with it.

**Cost.** A move that stops the jet gets no verdict on a fainter background.

**Rank.** 1
