# 2.30: a slow load or gateway put settled frames in transitions

**Found by.** A model that tested 0.3.0 on real processes and had not written the code.

**How it showed.** A new series during the load of a mask sent 4.4 s to a transition. A gateway that takes 60 ms makes
every move cost the longest lag.

**Cause.** Any new series ended the outdated epoch. And a stamp that changes in a gap of over 0.1 s may be any knob's.

**Fix.** The epoch goes on in the new run until the change is loaded. The slow gateway stays: a longer gap would let a
move hide more of another knob's motion, and a wrong setting is worse than a lost frame.

**Test.** `tests/control/test_slow_changes.py`, with the expected failure.

**Cost.** None.
