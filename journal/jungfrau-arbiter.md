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

## Tags need more than the first number

That rule takes for granted that a machine which answers has caught its frames. If its receivers lost the first, the headers are those of an acquisition that began a shot later. These were the choices:

| Option | Why not |
|---|---|
| Tags by the detector's own number | After an acquisition of an odd length, the next would begin with the other tag, and users' patterns begin anew each time |
| Untagged only where the numbers show a gap | The first acquisition of an experiment would keep the bug |
| Untagged unless the numbers run on exactly | The client leaves one number out after a stop at which the modules were not level. Every stop could then cost the next acquisition's tags |
| Allow for such a stop, and for numbers that are set back as before | Built. A second loss then [swapped the tags](bugs/N3823-a-second-lost-frame-swaps-the-tags.md) |
| **Untagged unless a frame before the first is impossible** | Chosen: `adapters/sls/phase.py`. It would have the number 0, a number of the acquisition before, or no time. One gateway uses it too |

## Ends without a frame

slsReceiver sends an end even for an acquisition of which it had no frame, so every machine can count the acquisitions.
At first, a machine passed a short run only if a later claim fitted as well, because an end can be sent twice. That was a [race](bugs/N3824-a-single-shot-takes-frames-of-the-next.md).
An end that is sent twice reaches every machine, though, so claims now carry the count, and counts are compared.

- Comparing them only after an end without a frame let a machine go back to a short run that it had passed before.
- Guessing a restarted machine's count from the boards split short acquisitions. A machine now notices that its count is too low, and takes the others' at the next run that it shares.

## Limits

- A stall can [mix acquisitions with the same headers](bugs/N3961-like-acquisitions-in-a-stall.md).
- Frames at the very start or end of an acquisition that no gateway heard of are [not captured](bugs/N3741-a-dead-machines-last-frames-are-not-captured.md).
- With four or more edge nodes, two gateways that have no board in common make two runs.
- Gateways of 0.7 [take part by their own rules](bugs/N3742-gateways-of-two-releases-split-an-acquisition.md), with those rules' faults.
