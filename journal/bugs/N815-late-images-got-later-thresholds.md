# N815: late images got later thresholds

**Found by.** A model that tested 0.5.0.

**How it showed.** After a stall of 8 s in which `min_peaks` was raised, 112 of 166 earlier hits were saved without pixels.

**Cause.** A change applies from the count at which it is made, and a late stream is counted late.

**Fix.** The lane notes all settings since the last punctual image. A late image keeps its pixels if any of them finds a hit. The first attempt still lost 40 of 167 on real processes, since a lane that is behind sent blocks raw to nodes that know of no doubt. The tester's case then passed on real processes.

**Test.** `tests/adapters/test_late_frames.py`.

**Cost.** Late frames are searched once more for each setting in doubt, and are not sent raw to relieve the lane. With over six settings in doubt, or one whose reducer is gone, all late frames keep their pixels. A stream that cannot be dated is never punctual, so it gets there after three changes.

**What is left.** The row is still a blank of the later settings, and its pixels are masked and counted by those. Only the gateway's lane knows of the doubt. So it is lost if the gateway restarts during the stall, or must send the block raw for want of a reducer. Other senders do not say that frames are late.
