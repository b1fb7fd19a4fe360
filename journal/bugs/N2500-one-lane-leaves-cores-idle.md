# N2500: a machine with one lane leaves cores idle

**State.** Open.

**Rank.** S

**Found by.** A model that timed `pixel_path` with one lane a machine, as clusters are deployed.

**How it showed.** `pixel_path --lanes-per-edge 1 --blocks-in-flight 96`, in single short runs on a quiet machine, saved 349 hits a second on 8 cores, of which 6.5 were busy.
On 12 cores it saved 387 and, with later code, 313, on about 7 busy ones. Four lanes save 545 there. The brief needs 375.

**Cause.** Not traced. A record waited 88 to 168 ms between its reduction and its node's batch, where the two disks took 25 to 48. The lane used about four cores of eight,
which is what it keeps while it leaves half to its node. So the limit is probably one connection's: its credit, its sending thread, or the node's reading of it.
The later runs warmed up for only 4 s, so the node may also have paid for fresh memory.

**Fix.** None. A longer queue for the sending thread did not help, and neither did pinning the reducing threads (352).
Next, note in the trace when a record leaves the lane and when the node has read it.

**Test.** None.
