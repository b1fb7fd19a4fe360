# A saturated spot split into several peaks

**Found by.** A model that tested frames, as a lead. The model that fixed it confirmed it on simulated frames.

**How it showed.** Six spots whose middles were flagged as saturated gave 9 to 33 peaks, which is enough for a hit.

**Cause.** Flagged pixels say nothing, so each top of the rim around them was a peak.

**Fix.** `peaks/saturated.py` joins peaks of over 1,000 photons that lie within 16 pixels, if the pixel between them is flagged as too high. Of ten such frames, nine give six peaks.
Very sharp spots at a thousand times saturation gave nine.

**Test.** `science/rough_constants::a_spot_whose_middle_is_flagged_as_saturated_is_one_peak`. It was not run on a live cluster.

**Cost.** One pass over a frame's peaks for each bright one. A joined peak can lie some pixels off.
