# Naming outages: a centre that moves, an empty archive, a dead lane, a path that drops large packets

## The problem

These four cost no right answer, but the list of nodes was wrong or said nothing. It came from dialling the addresses of the
hutch's cluster file, so a centre on other hosts was `silent` while it indexed. No alarm named a dead lane, a path with the
wrong MTU, or pixels that the edge had trimmed and the archive had then lost.

## The choices

| Question | Chosen | Passed over, by reasoning and not by trial |
|---|---|---|
| How does the hutch learn of a moved node? | It reports its health to every ledger, and the API asks the ledgers | Announcing an address for the API to dial: batch nodes are often closed to incoming connections. The member list: a commit for a node that keeps nothing |
| When has a listed broker `left`? | When some broker works, and none at a listed address | When any unlisted broker works: an extra job would hide the death of a permanent broker |
| What has the archive lost? | What the edge holds only trimmed, minus what the archive holds. It needs no memory, so it outlasts restarts | The edge's memory of the archive's word: that also shrinks when one archive node is merely down |
| Is a lane dead? | The ledger sees it silent for eight usual gaps, and half its share of the frames absent | A closed connection: the edge node that had it dies with the lane, and lanes close between series. Silence alone: rare and idle lanes |
| Does a path drop large packets? | An echo of 10 kB fails four times, with small ones passing in between | Reading the MTU: the switch is at fault as often as the machine |

## Measured

On one AMD EPYC machine, four cores, with a network namespace for each of three edge, three control and two centre machines, at
500 frames/s and a move every 5 s. One run each, as seen by a client that polls `/nodes`.

| Fault | Shown after | Cost |
|---|---|---|
| A new allocation, from the start of its processes | 2.5 s for brokers, workers and the empty archive; 3.3 s for what is lost | No stale result, no frame unsaved |
| An edge, control or centre machine gets no packet over 1,600 bytes | 2.4, 2.2 and 2.2 s | Stale for 0, 0.1 and 0.5 s of 8; no frame unsaved |
| An edge machine dies with its lane | 3.2 s | That lane's frames |

The lane's alarm first took 5.2 s. The ledger waited 2.5 s, and the API reused each look for 0.5 s after its end, though a look
takes 0.7 s when a node is silent. Now the ledger waits 2 s, and the reuse counts from the look's start.

Two first versions were wrong. Archive nodes that probed all the time added a fifth to the bytes on a narrow link, so they now probe
only after 1 s without pixels. And a lane with 2% of the blocks was named while 5% of all blocks were dropped, because its mean
gap rested on very few gaps. The patience now allows for how many there were.

## Limits

The path from a lane to its edge node is not probed. A lane that loses it sends elsewhere, or is named as a lane.
Pixels that the archive has lost are in its alarm, but not in the epochs' results.

## Lanes that were named wrongly, or late

A lane that was taken out of use was blamed for any frames that went absent in the next 12 s. Now it is forgotten once its patience has passed with nothing absent, and only a rise in absent frames counts.
Taking the last 4 s as the level before missed a lane that had been dead in them (seed 10000001), and the lower of two 2 s halves named a lane by chance. The level is their mean, but at most twice the lower.
A ledger that knew only four gaps of a busy lane waited 4.8 s for it (seed 10000021), so a lane with a tenth of the frames is waited for 3.5 s at most.
