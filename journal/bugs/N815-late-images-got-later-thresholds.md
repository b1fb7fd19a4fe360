# N815: late images got later thresholds

**State.** Fixed.

**Found by.** A model that tested 0.5.0.

**How it showed.** After a stall of 8 s in which `min_peaks` was raised, 112 of 166 earlier hits were saved without pixels.

**Cause.** A change applies from the count at which it is made, and a late stream is counted late.

**Fix.** The lane notes all settings since the last punctual image. A late image keeps its pixels if any of them finds a hit. The first attempt still lost 40 of 167 on real processes, since a lane that is behind sent blocks raw to nodes that know of no doubt. The tester's case then passed on real processes.

**Test.** `tests/adapters/test_late_frames.py`.

**Cost.** Late blanks are searched once more for each mask, geometry or calibration in doubt, by the loosest thresholds and the lowest energy, and are not sent raw to relieve the lane.
At first all late frames kept their pixels if over six settings were in doubt or a reducer was gone. A stream that cannot be dated got there after three changes, for good, which could fill the disks.
Now a reducer with the same files stands in, a doubt ends an hour after its change, and only 10,000 frames keep their pixels for each set of files that the lane no longer has.

**Later.** N1007, N1036 and N1408 replaced this rule and its limits.

**Leads.** A detector that outran its link twofold was tried on real processes, with 200 images queued at the change. A mask that hides every spot lost none of 195 earlier hits, and a calibration that does so none of 206.
