# 2.30: a slow load or gateway puts settled frames in transitions

**Found by.** A model that tested 0.3.0 on real processes and had not written the code.

**How it showed.** A new series during the load of a mask sends 4.4 s to a transition. A gateway that takes 60 ms makes
every move cost the longest lag.

**Cause.** Any new series ends the outdated epoch. And a stamp that changes in a gap of over 0.1 s may be any knob's.

**Fix.** None. The frames are saved and counted, and are only left out of verdicts.

**Test.** `tests/control/test_slow_changes.py` has both as expected failures.

**Cost.** None.

**Tried.** The new run was given a steady epoch with the old setting until the change was loaded. That kept the frames,
and was undone: scripts wait for the next steady epoch after an accepted command, as the manual tells them, and would
take that one for the new setting. A longer gap for slow gateways would let a move hide more of another knob's motion.
Both trade a lost frame for a wrong answer.
