# Auditing several machines

**Problem.** The audit killed processes on loopback. A killed process keeps its page cache, so nothing showed that
acknowledged frames are synced, and there were no partitions, no TLS and no `beamloop up`.

| Choice | Options | Why |
|---|---|---|
| Who causes faults | The audit, through a remote shell; or anyone, from outside | From outside. A real power cut needs the machine's host, and the checks need no list of faults: they compare what clients saw with the disks. Only "never one copy" needs that list, so it is judged on one machine |
| Reading copies back | Through running nodes; or from each disk after a last power cut | From the disks. Running nodes would answer from the page cache, and vouch for themselves. The summaries are about 1 MB a machine for 250,000 frames |
| Keeping wipes within the promise | Wait for `single_copy_batches`; or always harm the same edge disk and the same archive disk | The same disks. A schedule from outside cannot wait for a gauge, and the other copy is then never touched |

## What it found

Six runs on ten machines captured 1.4 million frames, and no acknowledged frame was short of a copy. The breaches lay in
what is said about frames. Each has a plan in `audit/cases.py`.

| Plan | Breach |
|---|---|
| `poison` | With a plug-in that is slow to start, one real hang had 80 harmless hits stored as hung |
| `hidden-hit`, `both-copies` | After a double wipe: a surviving blank hid a destroyed hit; destroyed outcomes were not redone; frames whose duplicate lay only in the archive were listed as lost |
| `meddling` | A turn by hand during another change got the wrong warning, or none. A stopped change of threshold was `failed` but made |
| `unseen-epochs` | After an outage, new epochs were published 2 s before three older ones, which answered 404. First seen on ten machines; the plan starts the ledgers while the edge is down |

## Wrong guesses

- The first `full-disks` plan passed without filling a disk. A plan now names the effect that it must have.
- The audit's plug-in compiled during its first hit, inside a limit of 2 s, so nothing was indexed in the first two runs on
  ten machines. That also hid the `poison` breach, which looked like more of the same.
- A change of mask was first allowed none of the declared lags, and so seemed to break the limit on transitions.
- On a busy machine, several stalls of under 20 ms were blamed on the Python client's timer. All over 5 ms are now recorded.
