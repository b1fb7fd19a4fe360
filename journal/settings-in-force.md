# Only the agent decides which settings apply

## The problem

Up to 0.4.0 an edge node started with whatever its files gave, and the agent noticed afterwards and "placed" the edit at the watermark.
Eight fixes (`bugs/` N1, N150, N191, N242, N400, N403, N511, N550) added a wait at the start, a reducer that judged each frame by two
settings, news that said `sure` and `differs`, a check for pauses, and polling between nodes 20 times a second. Three strict expected
failures in `tests/edge/test_settings_of_capture.py` still stored hits as blanks. Steered changes never had the first two of them,
because lanes load those before the switch, and the switch lies in a transition.

## The decision

`control/reduction.py` states the invariant and its five rules. An edit is the command `reload`. A node whose files differ builds the
reducer in force from the stored setup. Every committed `Reduction` has a generation, and the highest wins, whoever tells of it.

| Question | Options | Chosen, and why |
|---|---|---|
| Who notices an edit? | The agent's own cluster file; only a person; the edge nodes | The edge nodes. Two agents with different files would undo each other at each failover, and a control machine need not have the mask. "Edit and restart the edge nodes" keeps working |
| How many must have it? | All that answer; most that answer (0.4.0); most of all | Most of all. All that answer was built first: it failed the tests that restart two nodes of three, and one stale machine would block an edit. Most that answer can switch back and forth while nodes come and go |
| What if its command fails? | Never again; again at once; doubling pauses | Doubling pauses. Never again was built first, but then the next agent applies the edit at an arbitrary time |
| How does a cut-off node learn? | Ask before each batch; the partner refuses the copy; the partner names its generation in its answer | The last. Asking first adds a round trip and a second failover. A refusal makes the writer shun a healthy partner and try a stale one, and gains nothing, since repair copies the node's own record anyway. The answer also comes with batches that lanes reduced, so those lanes hear too. Only this one was built |
| What of a higher generation from another past? | The agent's word wins after 2 s (0.4.0); the agent commits above it | The second. It needs no timer, and a replaced agent cannot do it. Lanes report theirs, so `sure` is gone |
| Another frame shape? | A new experiment; allow it | Allowed, as in 0.4.0. It costs one condition: frames that only the node's own files fit are reduced by those, and keep their pixels |

Three holes were closed on the way. A `step` of a threshold started from the agent's own cluster file.
The store's `reduction` key was written before the change had its first frame, so a node that started just
then applied it to every frame. And a successor read the files again for a change that was committed already.

## What it costs

- The source is only about 60 lines shorter. `edge/` lost about 140, and the agent and the storage protocol gained the rest.
- An edit has a transition: 1 or 2 frames at 50 Hz. A series that begins while the cluster starts with edited files lies in a transition until they are loaded.
- Raw blocks that are in flight at a switch are refused once, so their lane avoids that node for 0.2 s.
- A node whose files differ needs the stored mask and calibration, unless its own are the same. If the edge has trimmed them and the
  archive is away, its raw frames keep their pixels until the edit is committed.

## Whom a change waits for

At first the agent went on without any number of silent nodes. A review found two losses, both shown in `tests/edge/test_missed_changes.py`.
Two silent nodes that were partners stored hits as blanks for as long as they were cut off. And if all nodes loaded a change but none answered the
switch within 1 s, the new epoch began although nobody used its settings.

| Option | Why, or why not |
|---|---|
| A change needs a majority of the nodes | A minority of two still saves by itself, and a dead rack that has half of the nodes blocks the change |
| A node keeps all pixels while it hears no agent, or no majority | That is the whole raw stream, so the disks fall behind and hits are lost by either threshold (N400) |
| Nodes name their generation in the poll for holdings | It shortens the loss to 0.25 s, and only if some node that knows can be reached |
| A change needs all nodes but those of one rack | Chosen, and the only one built. A partner is in another rack whenever one can be reached, so it knows. A lane keeps three nodes ready, so it hears too |

So two dead nodes in different racks now block a change of the settings, until one is back or retired. They already block a new agent, which reads
the witness from all nodes but one. A closed port counts as silence, since both nodes may start again before anybody who knows.
The agent issues no `reload` meanwhile, because each failed one would end an epoch. A `stop` ends the wait for the switch, because it must reach the motors.

## What no rule can give

Take a lane, or a rack with its lanes, that is cut off from all others for longer than its memory holds raw frames.
The others cannot tell that from its death, which must not block a change, so they make the change.
It cannot tell that from an outage of the others without a change, so it must treat its frames alike in both cases.
It has no room for all pixels, so it must drop some, and no threshold that it could choose is below all that may have been set.
To refuse its records afterwards would lose the hits by the old threshold too. So its rows carry the old version, stay out of verdicts, and give the epoch a warning.
`test_a_lane_or_rack_that_is_cut_off_from_all_others_stores_no_hit_as_a_blank` is a strict expected failure.

A lane could keep pixels for `window_s` after reducing them, and reduce them again. That would rescue only the last 5 s of its absence, and was not built.

## On real processes

Two edge nodes, a raw and a reducing lane, 50 Hz, every frame a crystal: a lowering by rolling restart, a rise while store and agent were
paused, a steered lowering, a restart with the unchanged file, and `reload=1` for an edited geometry. All 3,477 frames were saved, 732 of them
in 14 s without store and agent, and each frame of a steady epoch had a record with that epoch's settings.

That passed three times of four. The other run shared four cores with two more clusters. Nothing was saved between its first restarts, the
first edit was overwritten before it applied, and 7 raw frames passed their window of 30 s and were reported lost. Slow restarts are the likely
cause, but its logs were not kept, and a run beside eight simulation processes did not repeat it.

Asking the other nodes at the start changed the random draws of `test_a_node_leaves_a_partner_whose_link_alone_is_narrow`, which then gave 0.799
against its limit of 0.8. Seeds 0 to 9 give 0.71 to 0.95 on 0.4.0, and 0.76 to 0.92 with the question, so the limit lies within the noise.
That test's cluster has no agent, and such a node now asks nobody, as in 0.4.0.

## How settings reach lanes and nodes

Moved from the manual, as it stood before release 0.5.0.

An edge node sends the lane the geometry, mask, calibration and thresholds that are in force. The lane builds a reducer from
them, and uses it only if its digest equals the node's. A change takes effect once the lanes, too, have loaded it.
A silent lane is waited for for 10 s at most. Its rows carry the version that really made them, so they stay out of verdicts.

A frame is reduced with the settings of its capture, however long it has waited: a change applies from a frame number on, and lanes and nodes keep
the two reducers before the present one. For a frame that is older still, or after a restart, the node builds its epoch's reducer from the stored files, and refuses
the frame meanwhile. It needs no control store for that, since the witness has the epochs too. If that fails, the frame gets the reducer of the node's own files, stays out of verdicts,
and keeps its pixels even as a blank.

Only an agent's command changes the settings, and no lane or node goes back to older ones. A node starts with the newest
that its folder, the control store or another edge node has. If it misses a change, its partner says so with the next second copy. The node then refuses
the raw blocks that it has just reduced, and the lane sends them again. Saving never waits for an agent, so a lane or a rack that is cut off from all others
goes on with the old settings.

An edge node reads new files in a separate process first, so a damaged one only fails the command.
