# One arbiter for a JUNGFRAU's machines

## The problem

The gateways [asked each other](jungfrau-machines.md) for 0.25 s, and took silence for an answer. That failed in six ways: N3151 (twice), N3152, N3153, N3028 and N3051.
Two questions were mixed: which claims are of one acquisition, and with which number that began. No header answers either.

## The options

| Option | Why not |
|---|---|
| Mend the asking | Two gateways that are cut apart cannot agree, whatever they ask |
| Enter each claim as a series in the register of runs | A losing proposal would use up a run, and the agent would take it for a forgotten series. Claims also change while a run lasts |
| A board on the edge nodes' disks | Three synced rounds before each first frame, and a hung disk stops it. Nothing needs a claim once its frames are saved |
| A majority of the edge nodes | With four or more, it stops where saving goes on |
| Learn the machines' order, and so the first number | We do not know whether a real module begins each acquisition with the first destination |
| **A board in the memory of every edge node and gateway, with Paxos ballots** | Chosen. It needs two edge nodes, as a run does. The gateways' own boards serve beside edge nodes of 0.7 |

Only the last was built. `control/log/claims.py` is the board, `adapters/sls/matching.py` the pure rules, and `adapters/sls/shared_runs.py` the loop.

The first number is known if the frame before it would have gone to a machine that has a claim, was used by the acquisition before, would be 0, or would have a negative timestamp.
Otherwise the gateways wait for up to 3 s, or until the ring is half full. The run then leaves room for the silent machines' frames, and its frames are untagged. So the timeout can cost tags, but cannot swap them.

## What the property test found

`tests/adapters/test_jungfrau_shared_runs.py` draws stalls, deaths, restarts of receivers, cuts and deaths of edge nodes, one at a time. The first design failed 16 of 294 draws.

- A board told only recent claims, and so left out the old claim that showed a run to be another acquisition's. It now tells whole runs.
- A restarted gateway's own guess that it was in the same acquisition was trusted. The boards now judge that anew.
- After an acquisition of one frame, numbers that were set back seemed to run on. A later draw found that again for the first such fall, which only a new id shows.
- The waits of short acquisitions added up, so one machine fell far behind.

## Limits

The draws leave out the first two, and each of those is an expected failure.

- If the receivers of a machine lose just an acquisition's first frame, the run begins a shot late. One machine has the same limit.
- If numbers are set back without ids, a machine that is held up across an acquisition of fewer frames than machines can put its frames of the next into that run.
- Frames that a dead machine had at the very end of an acquisition are not captured, since nobody saw their numbers.
- With four or more edge nodes, two gateways that have no board in common make two runs.
- A gateway of 0.7 does not use the boards. An acquisition that begins while releases are mixed becomes two runs.
