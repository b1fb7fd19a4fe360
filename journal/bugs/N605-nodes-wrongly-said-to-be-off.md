# N605: nodes that are wrongly said to be off go on acknowledging

**State.** Beyond fixing.

**Found by.** A model that read the code and the journal of 0.5.0.

**How it showed.** Two nodes are cut off with a lane, and retired with a wrong `--powered-off`. Wiping them loses their frames.

**Why no fix is possible.** They hear the same silence whether they were retired or the other rack is dead, and in the second case
they must go on saving. A timer that stopped them would still leave what they had acknowledged until then on those two disks
alone, so wiping both is N601.

**Test.** The expected failure in `tests/members/test_refusals.py`.
