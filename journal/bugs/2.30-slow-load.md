# 2.30: a slow load or gateway puts settled frames in transitions

**Found by.** A model that tested 0.3.0 on real processes and had not written the code.

**How it showed.** A new series during the load of a mask sends 4.4 s to a transition. A gateway that takes 60 ms makes
every move cost the longest lag.

**Cause.** Any new series ends the outdated epoch. And a stamp that changes in a gap of over 0.1 s may be any knob's.

**Fix.** Of the slow gateway only. The gap was taken from asking for one reading to the answer to the next, so it held
two round trips. A gateway says by its own clock when it read, so the gap is what really went unseen, and its limit is
still 0.1 s. A gateway that is further than about 70 ms away, or whose `read` itself is slow, still costs the longest lag:
that long can hide another knob's motion.

**Test.** `tests/control/test_slow_changes.py`, which has the new series as an expected failure. So is the 150 ms with a gateway
of 60 ms. That test passed for a while by the luck of its one seed, and failed when other work shifted the random draws. Over 12 seeds such a
move costs 0.12 or 0.25 s of settled frames, where it used to cost the longest lag: a reading and the order each take 60 ms, and the epoch must
end before the order is sent. It now runs on eight seeds.

**Cost.** Two numbers more in a reading.

**Tried.** The new run was given a steady epoch with the old setting until the change was loaded. That kept the frames,
and was undone: scripts wait for the next steady epoch after an accepted command, as the manual tells them, and would
take that one for the new setting. No other kind of epoch is left: an epoch belongs to one run, a series gets its run only
with an epoch, and without a run nothing is saved. So those frames stay in a transition, where they are saved and counted.
A longer gap for slow gateways would let a move hide more of another knob's motion.
