# N31: `calibrate` took pedestals for gains

- **Found by** a model that tested the operator's tools, by reading; the test below then showed it.
- **How it showed:** With `--gain` and `--pedestal` swapped, it wrote a calibration under which no pixel holds a photon.
- **Cause:** The size of a gain was checked only where the mode was known.
- **Fix:** A first-stage gain over 500 ADU/keV is refused.
- **Test:** `adapters/calibrate::gains_and_pedestals_that_are_swapped_are_refused`.
- **Cost:** None.
