# N613: overloaded lanes save less than at their best

**State.** Fixed.

**Found by.** A model that read the code and the journal of 0.5.0.

**How it showed.** Offered 750 large hits a second, two machines of 14 cores saved 152 and 183 each, against 237 with lanes that wait.

**Cause.** Unproved. The 40 to 48 ms a saved hit are just 11 ms for each of 750 offered. So the lanes probably spent the machine
on records that they then dropped, and left too little to the edge nodes.

**Earlier attempts.** An attempt to reproduce it on two machines of three cores failed, so there was nothing to time a fix against. Lanes
that waited saved 189 and 203 hits a second each. Offered 350 and 400, they saved 188 and 207. One more run at 350 saved 134,
while tests ran on its cores. With eight lanes on each machine it was 159 waiting, and 175 at 400. The runs at 400 held records
for 15 s, not 60. On so few cores the lanes are the bottleneck, and do not get ahead of their node. A lower priority for the
lanes' threads was tried earlier, and cost frames (1.26).

A lane that stops reducing while records queue was tried in the test's model, at three times the load. With at most eight waiting
it saved 86% of its best, in place of 21%, and with one 77%. But it cannot tell full processors from slow disks. On those it
then counted only 62% of the frames, in place of all, so it was not kept.

**Fix.** The node can tell what the lane could not. If storage names no limit, and the node's event loop waits for a core, it tells its lanes that processors are short.
A lane on its machine then admits no block while its new records wait for credit. [The redesign of sending](../sending.md) has the measurements.

**Test.** `test_a_machine_saves_no_less_under_more_load` in `tests/edge/test_short_machines.py`, at three and ten times the load. It models the cause.

**Cost.** Frames that are not admitted are not counted either, where some of them were before.
