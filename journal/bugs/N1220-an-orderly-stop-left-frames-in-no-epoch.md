# N1220: an orderly stop under beam left acknowledged frames in no epoch

**State.** Fixed.

**Found by.** A model that tested the operator's tools saw it once, with 175 frames. A model that fixed counting repeated it at the first try.

**How it showed.** `beamloop up` was stopped while a sender ran. 144 stored frames were in no result, and `audit` failed. After `experiment new` they stayed so.

**Cause.** The supervisor stopped the agent, waited for the ledger, and only then stopped the edge nodes, which saved frames all the while.
They cannot be stopped first, since the agent commits through them.

**Fix.** The supervisor first has its edge nodes close their port for lanes. Then it waits for the watermark, also if the agent is on another machine.
The request names the process, so that an `up` whose node could not start does not close somebody else's.

**Test.** `tests/deploy/test_up.py`, `test_the_edge_nodes_of_a_machine_that_stops_save_no_more_frames_but_serve_the_agent`, which fails if the node ignores the request.
The order of the stop was shown only on real processes: `audit` failed before the fix, and passed after it.

**Cost.** A machine with edge nodes and no agent takes about 0.2 s longer to stop, and 3 s if agent or store is gone.
Stopping the agents' machine while others go on saving is an outage like any other, and ends when an agent runs again.

**Rank.** 2
