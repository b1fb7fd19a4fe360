# Real spots beside flagged pixels were joined

**Found by.** A model that reviewed the fix of [N277](N277-saturated-spot-split.md), which caused it.

**How it showed.** Two bright spots on both sides of a saturated one, or of a flagged gap, became one peak.

**Cause.** Only the pixel halfway between two peaks was looked at.

**Fix.** The flagged pixels must reach to within two of each peak, and must not go on for 16 pixels both ways.

**Test.** `science/rough_constants::bright_spots_on_both_sides_of_a_flagged_gap_stay_two`. The finder's script finds all five spots.

**Cost.** None that we measured.
