# N3762: a node that had just been drained said that it still held the only copies

**Found by** CI: `members/system` did not find "safe to switch off" in `beamloop status` just after `cluster retire` had said so.

**How it showed.** Polling `/nodes` after `retire` gave "It holds 963 batches that are not on two other nodes" for half a second, in five runs of eight.

**Cause.** A leaving node counts what is left before each round of copies. It was retired as soon as the copies had landed, and raised its alarm from the count before them.

**Fix.** Only a count that began after the retirement raises the alarm. A retired node that comes back with the only copies still does so, which had no test.

The same polling showed a second race, in the test. The API reuses a look at the nodes for half a second, so a node can still be shown as draining.
That errs on the safe side. The test now waits until both nodes are shown as retired, and then asks for the same words at once.

**Tests.** The last two of `members/status_of_retired`.
