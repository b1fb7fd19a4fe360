# One list of conditions

## The problem

A model that ran a night shift on 0.6.0 had four places to look: the result's warnings, each node's alarms, the nodes' states, and the stale banner.
None said what its words meant for the data. With one of two edge nodes dead, the page showed the same red banner as for a result that was 1.1 s old,
and called the healthy node "Starting". "edge0 died" stood for 20 minutes after the node was back. Nothing said afterwards whether frames were lost.

## Where the list is made

These were weighed on paper. Only the last was built.

| Option | Why, or why not |
|---|---|
| In the ledger, as part of the result | The list is needed most when the ledger or the store is down. The ledger's loop is also the first limit at full size |
| Each node raises typed conditions | About 100 sentences in 40 files would change, and the messages too, which 0.6.0 must still read during an upgrade. No node can tell a cause from its effects |
| The API asks the ledger for the live view's diagnosis each second | It costs the ledger 5 to 14 ms a look, for ever, from each API process. The published windows already say whether there is beam and jet |
| **Each API process works it out once a second, from the nodes' health and the published results** | Chosen. It needs no new message, and goes on without the store and the ledger |

So the nodes' alarms and the results' warnings remain, as the documented fields and as the list's raw material. The page, `status`, `watch` and the PV no longer show them
by themselves. At first the catalogue sorted them by their first words. That [went wrong](bugs/N3942-alarms-were-read-by-patterns.md), so alarms now carry a code, and the API still tells causes from effects.
A code that it does not know shows as a warning from a node, or a remark from a result.

## Holding still

A condition begins after its cause has been seen in every look for 2 s, and ends likewise. The first look of a process is believed at once, so that
`status` never says that all is well just because the API has restarted. Prometheus' own `for` is therefore 0 s.

The stale banner must come within a second, so only its end can wait. It goes once results have been fresh for 3 s. It is grey now, and red means that data are at risk.

## What an outage cost

| Option | Verdict |
|---|---|
| The rise of `missing` between the outage's two ends | Frames become missing only after the resend window, so the figure and a condition based on it come after the outage is over. It also needs a baseline, which a restart loses |
| The `missing` of the epochs that it touched | It blames the outage for whatever a long epoch lost an hour before |
| **Captured less included, over the one-second windows of that time** | Chosen. It needs only two clock times, and falls to zero as late frames arrive. It is followed for five minutes |

Windows have no count of pixels, so hits without pixels are those of the whole epochs.
The figure belongs to an "outage", which is any stretch in which some condition put data at risk. Outages never overlap, so their losses add up.

## Sharing the past between API processes

One shared key for each open condition would have two processes fight whenever they disagree, as in a partition. So each writes only its own keys, and readers
join events that overlap. An acknowledgement is one clock time, up to which past events are hidden.

## The logbook

A note could have been a key that the API writes. But the store is rebuilt from the witness after a loss, and only the agent's writes are witnessed.
So a note is a command that moves nothing. That also gives it an id against doubling, a sender and an order, and the same field says why a move was made.
The logbook stores nothing of its own: it is the decided commands, the turns by hand and the past conditions, sorted by time.

At first each question read every decision unless the newest 500 filled the answer. A tune's moves are one entry, so during a long tune they never did, and the page asks every 5 s.
With 108,000 decisions that took 1.8 s of processor time, 0.55 s of it without a break, which would have made results stale (a busy machine).
An API process now keeps the newest 1,000 entries, and unpacks old decisions only if it has missed some, one bucket at a time.

## Against a real Prometheus

`python -m benchmarks.viewing.alerts`, with the shipped rules, at 500 frames a second. These are three single runs on three or four cores of a busy machine, while the rules were still being changed.
The seconds run from the fault, or from its cure, to the change of the alert.

| Fault | Fired after | Cleared after |
|---|---|---|
| The jet stops | 6.5; never (see below); 6.8 | 5.5; 4.8 |
| `min_peaks=500` | 5.3; 4.6; 5.4 | 4.5; 3.7; 4.3 |
| An edge node is killed | 4.3; 3.3; 3.3 | 9.6; 6.9; 15.7, each with the node's start |
| An archive node is killed | 3.6; 4.3 | 7.4; 9.7, each with the node's start |
| The link goes down, and small disks fill | 10.7; 10.0 | 5.8; 12.6 |

The disk is the slow one, and misses the aim of 10 s. The edge node's own forecast rests on the last 10 s of growth, and the condition's 2 s and Prometheus' 2 s come on top.
In the first run the disks were too large to raise it at all.

A healthy run of ten minutes could not be had on that machine. In the attempt, other work starved the cluster, and the conditions rightly said so.
They gave 938 frames as not saved, which was the ledger's count.

## Read by a newcomer

A model that had not seen the manual got seven screenshots of a real cluster: healthy, a stopped jet, a wrong threshold, a paused ledger, a dead edge node, the time after that, and filling disks.
It named the fault and the risk to the data rightly in all seven. The table has what confused it, and what became of that. Nobody new has read the new wording.

| It was confused by | Now |
|---|---|
| "Start it again" and "Bring back the link" did not say how | They name `beamloop up`, and whom to ask about the link |
| Nothing said what Stop stops | The button reads "Stop motors", except on a phone. Its tooltip says that the detector goes on |
| "Saved twice" sounded like a fault that duplicates frames | The question is "Are frames being saved?", and the answer speaks of copies |
| "An outage has ended" stood beside a present fault | "Earlier, saving was at risk once" |
| "CENTRE SILENT" was green, and read as the beam centre | "COMPUTE CENTRE SILENT", in yellow |
| "The edge nodes do not save their results" sounded like a loss | It says that no frame is lost |
| With the jet off, a large green "Better" stood beside 0.0 indexed a second | The verdict fades, and a line says that it rests on earlier frames. `status` has no such line, but lists the condition |
| With an edge node dead, the banner said only STALE | It adds the title of a critical condition |
| The minutes that the disks have left were in small print | They are in the answer's title |
| "Kept as far as there is room" was vague | It names the two reasons for which they are not kept |
| Epoch, ledger0, standby and near misses are jargon | The page explains the roles under its list of nodes, and epochs in a tooltip. The condition says what near misses are |

## Wrong guesses

- The dead jet was at first judged only while results were fresh. On an overloaded machine they were stale for all of a 20 s drop-out, and the rule never fired.
  It now goes by the newest windows that have frames.
- `/metrics` at first asked the nodes itself. A silent node makes that take 0.7 to 1.4 s, which is longer than a scrape of every second may take, just when it matters. It now serves the last look.
- "The archive nodes share a disk" was at first a warning. Every cluster of one machine has it, so such a cluster would have paged somebody all night. Standing faults of the set-up are information.
- `init` at first refused a geometry without its calibration. But sites run `init` first and take their dark frames later, so it now says that one is still needed.
- With the link down, the first list said "A node does not answer", and with an edge node dead it also blamed the motors. Conditions now name the ones that explain them.

## What is left

- A warning or critical condition cannot be silenced in beamloop. `data_lost` may last for the rest of an experiment, and only Alertmanager can mute it.
- A threshold that is too low, so that noise makes hits, raises no condition. The verdict on that move says "Worse" only if the yield falls.
- The Grafana dashboard's queries ran against Prometheus, but the file was never loaded into a Grafana.
