# What a minute without a quorum costs

## The problem

The agent went on reading the instrument, but the opening of the store ended its tenure, and its changes with it. The successor saw only that a knob had moved
at some time. So one turn by hand sent the whole minute to a transition, and viewers saw nothing meanwhile.

## Keeping the setting

| Option | Outcome |
|---|---|
| Witness the changes without committing them | Not built. The witness rests on at most one entry being uncommitted. With more, the store looks old and waits for every edge node |
| Let the tenure outlast the opening | Not built. The opening must fence every earlier agent |
| The successor asks its predecessor, and commits its changes first | Chosen. The result is a state that could already arise: the predecessor commits, and dies |

The changes must follow exactly the store's sequence number and head. They end before the first that decides a command. The successor asks only after an outage of the store, so
a dead predecessor adds nothing to an ordinary failover. Without this, 20 of the 21 tests in `control/store_outages` fail.

## The glimpse

Each ledger keeps the records that arrived in the last second, and works on them only when asked, at most three times a second. Up to 128 hits are screened, and indexed for up to 0.1 s.
The setting comes from the agent, since hits cannot be indexed at an outdated distance.

## On real processes

Three edge nodes, etcd without a quorum for 60 s, 1,000 frames a second, one turn by hand from 5% to 20% hits, on four shared cores of an AMD EPYC, one run:

| | |
|---|---|
| Frames in transitions | 100 of 65,593 |
| Glimpses under 1 s old, and within 0.05 of the true hit rate | 93 of 93. The slowest took 0.14 s |
| Their median hit rate and yield | 0.050 and 0.050 before the turn; 0.202 and 0.202 after it |
