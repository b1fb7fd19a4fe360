# Who decides a command

## Problem

Accepting a command must make its epoch outdated in the same compare-and-swap, and the epoch must close before anything
moves. Closing it needs a frame number, and only the instrument agent knows one that is safe.

## Options

Only the second was built.

1. **Each API process decides, against the store.** It commits the command and marks the epoch outdated; the agent
   hears of it by a watch, and closes the epoch in a second commit. Steering then works during an agent failover. But
   the map has two kinds of writer, there is a state in which an epoch is outdated and still current, and the agent's
   commit of a change by hand races with acceptance.
2. **The active agent decides.** The API forwards. One commit, fenced by the agent's lease, holds the decision and
   makes the epoch outdated. All rules live in one pure class, and the control state has a single writer.

The second gives up steering for the 0.7 s of an agent failover, in which nothing could have moved anyway; the API
retries for 3 s, so a client sees only a slower reply. A command is answered in a median of 4.1 ms, worst 7.0
(`benchmarks/system/control_plane.py`, 60 changes, SQLite, before the witness).

## Details that mattered

- **Rejections are stored too.** A command that overtook its predecessor is rejected, and would be accepted on a retry
  once the predecessor has arrived. One id must have one answer. A command too malformed to store is kept as a stub,
  because otherwise the next one, which names it in `after`, would be rejected as well.
- **The lease is one entry that every commit compares by value and advances.** Comparing revisions is unsafe when a store
  comes back empty and counts them again. Advancing it fences the holder's own delayed requests, too: a commit that
  timed out cannot land after a later one.
- **A standby counts only silence during which the store answered it.** Otherwise every stall of the store would depose
  a healthy holder.
- **A successor sends an accepted move again, and the instrument drops it if it has seen that order.** An agent can die
  between the commit and the move. Marking the command started beforehand would lose the move, and marking it
  afterwards would repeat it. Where the instrument keeps the highest order number, neither happens.
- **That number dies with the gateway.** The audit restarted a gateway just after a move, and the successor sent it again. A gateway has no disk that we
  may rely on, and never sending twice would lose a move at every failover. So each stamp now begins with a random name for the gateway's start, and an order
  quotes the stamp at its acceptance. The price: a command that is accepted while the gateway is down fails, even though it was never sent. The restart would have ended its epoch anyway.
  Stops were first refused in the same way, and a review showed a motor running on. A lost stop is worse than a second one, so a restarted gateway takes it if anything still moves.
- **SQLite sits behind a server process.** A client that is paused inside a transaction would hold the file's lock and
  stop everyone else.

## Where nothing can be fenced

An EPICS motor record takes any write. A gateway process in front of it could fence agents, but would be a single point
of failure with the same problem when it is replaced. So each agent talks to the records itself, a successor never sends
an accepted move, and motion stays blocked until the old agent says that it stands by, or a person vouches for it. The
price is a lost move and a blocked motor when an agent dies in the moment between committing and sending.

## Masks and thresholds are knobs

They reuse ids, epoch checks, the log and transitions. Loading and using are two steps, so that a file that one machine
lacks changes nothing anywhere. A first version cached each load by its content; a test that mended the file and steered
again got the stale load. Loads are now kept by the command's order number.

The audit then found 0.189 s of settled frames in a threshold's transition, on etcd and contended cores. The transition began at acceptance, as a
motor's does, so loading and a second commit lay inside it. A mask that takes 3 s to load cost 3 s of beam.

| Option | Outcome |
|---|---|
| Load before deciding | Not built. A reply is due within 1 s, and a load may take longer |
| Open a second steady epoch while loading | Not built. The verdict would compare the new setting with that scrap |
| Open the transition in the commit of the loaded change | Not built. Simplest, but one commit stays inside, and that took 77 ms in the failing run |
| Let the outdated epoch grow until the change is committed | Chosen. In virtual time, a 3 s load or a store up to 60 ms late leaves under 80 ms beyond the readback's lag |

The price is an epoch that is open and outdated at once. Racing commands must not end it, or the loser of a race would bring the cost back. A `stop`
must, since two commands are never accepted against one epoch. So the first stop is rejected, and our clients send a second. That also mended an older
fault: while results were stale, a stop named an old epoch and could not get through.

## What the growing epoch cost

The first version passed its tests, and two reviews and the audit then found these. None gave a wrong count.

| Found | Cause | Now |
|---|---|---|
| A motor ran on for 9 s after its stop was accepted | The stop queued behind the load. This was older than the change | A stop cancels the load |
| An epoch kept a version that no node used | Nodes were not surveyed during a load, which had been a transition | They are asked, without being told anything |
| One silent edge node put 0.95 s into every transition | The switch waited for it a second time | The switch asks only those that loaded |
| A node that restarted was 3 s late for the new epoch | The fix above left it out | All are asked until the last has loaded |
| A new agent put the whole load into the transition | It ended the epoch on taking office | It lets the epoch grow on |
| So did an outage of the store, even after that | The successor found the change loaded, and switched before it had vouched for the outage's frames | It catches up first |

We first took the last one for the price of a fault, and meant to write it into the manual. Our first test of its fix passed without the fix: its readback lag was too short.

Still open: if a knob or a new run ends the epoch during a load, the transition lasts until the load ends. Avoiding that needs a steady epoch in the middle of a command.

## A stop in a steady epoch

It was always rejected, with "Nothing is moving". While the gateway is silent that may be false, for the 2 s until silence ends the epoch. Accepting every
stop would split an epoch for each stray click, and the next verdict would compare a setting with itself. So it is rejected only on the word of a readback
of the last 0.2 s, which is less than a person needs to react.

## A move waits for late readings

Three audit runs then failed on ordinary moves, with 0.155 to 0.267 s of settled frames, each just after a burst of late frames. The knobs were being read 60 to 176 ms apart.
We had put an earlier one down to too few cores, but these had eight. Most of the excess lay before the move: a readback vouches only for the count of the round before, so the
watermark trails by two slow rounds, and the epoch ended wherever it stood.

The mover now waits until the watermark is within 60 ms of the readback's lag, for 0.3 s at most. With prompt readings it never waits. That also replaced the successor's own rule for catching up.
The slow readings were at least partly the audit's: its gateway shared an event loop with its detector, and was up to 141 ms late. It now has a thread of its own.

| The same three runs | Longest settled time |
|---|---|
| Before | 0.267, 0.191 and 0.155 s |
| With the wait, and the audit's gateway as slow as before | 0.015, 0.066 and 0.158 s |
| With the wait, and a prompt gateway | 0.024, 0.041 and 0.016 s |

So a gateway that stays slow can still pass the 150 ms. Reading the counter and the knobs in separate loops would save one more round; it was not tried.

## The rules of commands and epochs in full

Moved from the manual, as it stood before release 0.5.0.

| Key | Default | Meaning |
|---|---|---|
| `move_timeout_s` | 120 | A move that takes longer is stopped, and so is the loading of a mask. The time begins anew, once, if the knobs settle short of their targets. One that could not be sent in that time is given up, but never a stop |

Boundaries are right as long as the declared lags are upper bounds. A lag declared too long only lengthens transitions.
With a gateway that answers within 20 ms, a transition takes in at most 150 ms of settled frames, beyond the declared lags at each end of each motion. A rest that is
shorter than those lags, or than two readings (about 15 ms), cannot be proved, and stays in the transition. If readings are late,
a move waits for fresh ones, up to 0.3 s beyond `readback_lag_s`, and its epoch is outdated meanwhile, as during a load. The end of a transition needs two readings, so a gateway that stays slow lengthens it.

A command has exactly one of `set`, `step`, `stop`, `confirm`, `reindex` and `withdraw`. It is checked in this order:

1. A known `id` gets its original reply again. The same `id` with other content is rejected.
2. The command named in `after` must have been decided, either way.
3. `epoch` must be the current one. Accepting a command makes that epoch outdated, so of several racing commands one wins.
4. During a transition only `stop` is accepted, and `confirm` if it waits for a person. In a steady epoch `stop` is rejected if
   a readback of the last 0.2 s shows that nothing moves. Otherwise it is accepted, and waits for the knobs to answer. It is always accepted in an epoch that a trial opened.
5. Knobs must exist, and targets must lie within their limits.
6. A move must not have been overtaken by a `stop`. In an epoch in which a stop was rejected, it must show that it is newer: by `decisions`, or by naming that stop in `after`.

A motor's move waits for a reading of the knobs before it is decided, unless they fell silent within the last 2 s, and for another before each try to send it.
If by then any knob rests neither where it was nor at its target, the move is not sent, and fails as `outdated`. If it may have been sent already, and its knobs rest on the way to their targets, it fails as `missed`.
A turn that this reading does not show yet is undone. That is one within `readback_lag_s`, or during the commit before a motor record is written.

### What ends an epoch

| Event | Result |
|---|---|
| A command | A transition, then a steady epoch at the target |
| A motor stalls, is stopped or times out | A steady epoch at the real position. A missed target gives a `readback` warning |
| A knob is turned by hand | A transition from the last frame that a readback vouched for, then a steady epoch with a `readback` warning |
| The knobs rest, and move again | A steady epoch, once the rests of a transition add up to 80 ms. A commanded motor that is short of its target may pause for 0.25 s each time, or for as long as its reading is `tentative` |
| The agents restart with an edited cell file or indexer | A new steady epoch |
| The knobs are silent for 2 s | A transition until they answer again. No lag applies if a gateway's stamp is still the same |
| The detector is armed again, or restarts | A new run and a new epoch. The old run's last frames go to a transition unless a readback vouched for them. If a motor's rest is just being confirmed, the new run waits for that, 1 s at most |
| The counter has forgotten the series before | The frames that it finds already taken go to a transition. No knob's lag applies unless one has moved |
| The series ends | The epoch closes. Knobs can still be moved, which makes epochs without frames |
| The detector has paused 511 times in one epoch, for over 2 s each, or has changed its rate | A new epoch of the same kind and setting. A steady one has the cause `restart` |
| The counter reports frames late | A transition, if they may be older than the epoch |
| The counter leaps | A transition that holds the gap, then a steady epoch. Leaps within 10 s of each other share one |
| The counter falls back below the watermark | Moves are rejected until it has caught up or is armed again, with the warning `counter` |
| The counter is silent | Nothing: results go stale, and catch up when it answers |
| The cluster starts for the first time | A transition of the longest lag, since any knob may just have moved |
| The agent is replaced | Nothing, if the gateway shows that no knob has moved meanwhile |
