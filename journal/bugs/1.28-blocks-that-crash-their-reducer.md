# A block that freezes nodes goes on killing, and a crash in a lane ends the sender

**Found by.** A model that had not written the code, in the outside tests of 0.3.0.

**How it showed.** A block whose nodes fell silent 0.6 s before they died killed 10 to 17. A planted segfault in a
lane's reducer ended its program. No real frame is known to do either.

**Cause.** A death counts against a block only if the node had it unanswered and was not yet late. A lane reduces in the
sender's process.

**Fix, for the block.** A node that has said nothing since it got a raw block counts against that block when its
connection ends. A block that two nodes have died or fallen silent on waits for a calm, and its last try goes to one
node only. So a cut of the lane's network, or nodes that freeze together, count as two deaths at most, and cost nothing.
The case kills 3 nodes.

**Test.** `tests/edge/test_lane_guards.py`, with nodes that freeze for 0.6 s and for 3 s, and with both innocent faults.

**Cost.** When two nodes pause at once, the few raw blocks that were sent to both wait until those speak or are given up:
for at most 2 s, and 70% of the window.

**What failed, and what is left: the crash in a lane.** That test is an expected failure. Only another process can
contain a segfault. A prototype copied each block of four frames into shared memory and had a forked child reduce it.
That took 1.2 times the processor time for frames of 1024 x 1024, and 2.4 times for 256 x 256. It was not taken further,
for what it would break. A lane lives in the user's own program, which has threads, so it cannot fork safely, and a
reducer from `build=` cannot be sent to a new process. The lane's threads also share one reducer's memory of hot pixels,
which several children would each have to learn. `threads=0` gives the same protection today, since the edge nodes then
do the reducing.
