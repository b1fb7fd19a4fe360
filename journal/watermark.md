# The watermark: which frames have their final epoch

## Problem

A frame must be counted under the setting in force when it was captured. Near a change, neither its arrival time nor
a node's idea of the current setting says which that was: frames queue in the detector, readbacks lag, and a person can
turn a knob without telling anyone. The delay from settling to the first countable frame is part of time to verdict.

## How watermarks shaped it

In stream processors a watermark is a source's claim about event time, and records behind it are late and dropped or
patched in. Three things here follow from turning that around:

- **The watermark is about the map, not about the records.** It says "the epochs of frames below this number are
  final", and promises nothing about what has arrived. So no record is ever late: one that turns up after an hour joins
  the same epoch. Saving never waits for the watermark, and counting waits for nothing else.
- **It is proved, not estimated.** Event time is the detector's frame number. A reading shows the instrument at some
  instant between (sent minus its declared lag) and (received), on the agent's one clock. The watermark is the newest
  count that was received before the earliest instant that an unchanged readback can show. A pause of the agent only
  widens those spans, so it costs time and never a wrong boundary.
- **Silence moves nothing.** There is no idle time-out. With the counter silent there is no beat, and results go stale.

Every boundary is put at the watermark, so "a boundary never lies below it" holds by construction. It follows that an
open epoch's `captured` must be the watermark and not the counter: a change by hand is noticed after the fact, and
would take frames back.

## Decisions

**Equal readbacks are not enough.** A knob can leave and come back between two readings, or while no agent is active.
The instrument therefore gives a stamp that changes with every motion. A successor that finds the same stamp carries on
with the same epoch, so an agent failover costs no epoch and no verdict.

**Confirm rest afterwards, and date the epoch back.** A motor that is on target has settled. One that rests short of its
target may only be pausing, so it must rest for 250 ms. Starting the epoch after that wait
would give away 250 ms of settled frames, and the design allows 150. Instead the watermark waits at the first counter
reading after the motor came to rest, and the epoch starts there once the rest is confirmed. Under virtual time a
stalled move's epoch starts within 20 ms of the stall.

**Two polling rates.** `benchmarks/system/control_plane.py`, real processes, SQLite, 25 changes a row, one run each on a
shared 32-core machine. Median and worst, in ms:

| Beat | Poll while settling | Settled to first watermark | Settled frames in the transition | Age of the watermark |
|---|---|---|---|---|
| 50 | 50 | 128, 153 | 99, 149 | 29, 58 |
| 50 | 5 | 63, 69 | 39, 61 | 28, 57 |
| 25 | 25 | 68, 79 | 56, 70 | 16, 34 |
| **25** | **5** | **38, 44** | **30, 40** | **17, 28** |
| 10 | 10 | 30, 41 | 26, 33 | 9, 16 |
| 10 | 5 | 22, 27 | 17, 28 | 8, 16 |

The plain design, one loop at 20 Hz, uses up the whole 150 ms allowance on an idle machine: it loses one period in
noticing rest, one more until the next counter reading, and one at the start. Polling faster only during a transition
removes the first two at no cost in commits. A 10 ms beat would gain another 16 ms of a verdict that takes about a
second, for 2.5 times the synced commits, each of which also makes the ledger publish. It was not taken.

## What went wrong

The first version had no way for a series to end except by the next one starting. So the last epoch of a run stayed
open for ever and could never become final. A series can now say that its count is final. Knobs must still move between
series, which is why an epoch may hold no frames.

The same 250 ms was first demanded after a stop or a change by hand. Two of 2,240 simulation seeds had a transition with
0.38 s of settled frames and no fault. In the one that was traced, a second motion began during that wait, so the rest
between the two was never confirmed. Without a target to miss, the wait was cut to 100 ms; "Rests between motions" has the present rule.

**Closing the epoch in the commit that accepts a command looked obviously right, and gave frames away.** The motor is
told only after that commit. With idle disks that is 10 ms. In drills on a busy disk it was 0.14 to 0.38 s, all of it
settled frames in the transition, and the 150 ms check failed. The commit now holds only the decision, which already makes
the epoch outdated, and the epoch goes on growing meanwhile. The boundary is put in memory just before the move, and is
committed while the motor runs. That is safe for the reason that a change by hand is safe: no watermark can pass a motion,
so a successor that never saw the boundary puts one at or before it. With syncs of 100 ms the transition now takes in under
50 ms (`tests/control/test_epochs.py`).

A counter that sees frames only as they arrive has no fixed lag: a stalled stream looks like an idle detector, and old
frames would leak into the next epoch. Such a counter now says afterwards which frames it counted late and by how much.
They end the epoch only if it is younger than they may be, so a stall in a long epoch costs nothing.

Readbacks whose lag varies arrive out of order. One that still showed the move, just after it had settled, was taken for a
change by hand, and cost a second epoch. No check failed, since no frame was misplaced; it showed only in the trace of another
seed. A reading that may be older than the rest can vouch for nothing either, so it is now ignored.

## A restart while a rest is being confirmed

One seed put 0.38 s of settled frames in a transition. A motor had stopped off its target, the watermark was waiting out
the 0.25 s that confirm such a rest, and the detector restarted: the old run had to end, and took those frames with it.
The checker could have been told to excuse restarts. But the readbacks do vouch for these frames a moment later, so the
new series now waits for that moment, and gateways hold its frames as they do whenever a run is not yet known.

The same work showed that late readbacks from before a change by hand could pass for a rest. They opened a steady epoch
without frames at the old setting, in most of 20 seeds at a declared lag of 0.4 s. They are now ignored for one lag.

## Rests between motions

Seeds 3942 and 8903 put 0.4 to 0.6 s of settled frames in one transition. In both, a knob is turned by hand twice during a commanded
move. The check had been relaxed to ignore rests under 0.25 s between two motions, and they failed even so. The design allows 150 ms
and makes no such exception, so the check counts every rest again. There were three causes:

| Cause | Now |
|---|---|
| Each motion of any knob started the lag of every knob touched so far | A knob's lag runs from its own last change |
| A move that a person had interrupted got the 0.25 s of a motor that pauses | The stamps show more starts than the command explains, so it is a change by hand |
| Each rest had 100 ms to itself | The rests of a transition share 80 ms |

The other option was to give a rest its own epoch afterwards, when the next motion breaks it. That meets the rule always, but a motor
whose done flag bounces on the way must give one epoch, and the next verdict would be taken against the bounce. So one case is kept: a
commanded motor that pauses short of its target has not settled. The price of the strict rule is that a person who jogs a knob in small
steps opens a short steady epoch every second step or so.

The simulation turns a knob at most twice a run, so the rule was also tried with ten turns a run, in close pairs. Of 200 runs, one found that
a turn just after a move had arrived passed for a retry, which is fixed. Another shows what no agent can do: a rest shorter than the declared lags
proves nothing, and the check allows for those lags only at the two ends of a transition. Several such rests in a row can still fail it.

That was later measured apart, with 30 turns in a row and 24 seeds for each of 13 mixes of lags and rests. With the lags allowed at each end
of each motion, as the audit does, no transition with a declared lag held more than 44 ms. The real breach was with no lag at all. A rest
was charged only for the time between its own readings, which are 7 ms apart, so rests of 6 to 20 ms added up to 212 ms. Each reading at rest is now
charged the time since the reading before. A rest that ends before its second reading still cannot open an epoch.

Reading the code for this found a wrong answer. A lag that the instrument announced for one move was forgotten when another knob moved,
so an epoch could begin before the new sample had arrived.

## The control path's share of a verdict

Under virtual time with 1 ms syncs, an epoch begins 6 ms after the motor settles, and is committed after 14 ms. A verdict then waits for
a watermark that is 17 ms old on average. That is under 2% of a verdict that takes 1.4 s, so the beat was left alone.

The one large term came with a fault. The watermark waits while a boundary is witnessed, and the witness gave a silent edge node 0.3 s,
as any client of the log does. It now turns to the next after 40 ms, since an entry that is saved twice is harmless. With each of four
edge nodes paused 10 ms before the motor settles, the worst time to the new epoch fell from 318 to 116 ms, and with 20 ms syncs from 460 to 248 ms.

## Reduction versions

Versions were first counted up by steering, with 0 for "the cluster file". Editing a mask and restarting then mixed two
settings in one epoch. Pinning a digest to each number in the store would leave a node unable to label its rows while the
store is down. So the version is now part of the digest of what the node really loaded. A row's label needs no agreement,
and the agent only has to follow the nodes. The row has 16 bits for it. The agent compares all 64.

A collision, one edit in 65,536, still let the rows of a node that was left behind into the new epoch's verdict. So the agent now keeps a
version for each digest that it has met, and a colliding one gets the next free number. Nothing changes without a collision, so old data keeps
its meaning. What is left takes a collision and also a node that was edited by hand and is out of touch with both the store and the agent.
Closing that means that such a node labels no row, and then every restart during an outage of the store would cost frames from verdicts.

## Whose lag applies

The outside audit found the two opposite errors in one rule, "if no knob is known to have changed, any may have".

| Case | Before | Now |
|---|---|---|
| The counter restarts or reports late, and nothing moves | The longest lag of any knob: 1.43 to 1.59 s with a lag of 1.5 | Under 0.1 s. No lag applies while every reading equals the steady epoch's |
| A knob is nudged so that only the stamp shows it, during a threshold command | The epoch began 0.05 to 0.09 s later, with a lag of 1 s: the threshold counted as the knob that had changed | A new stamp that no motor explains starts every motor's lag |

The audit had missed the second for as long as its hand turned only the knob without a lag. It then found two more. A lag that the gateway had announced
for an earlier move was waited for again at each threshold command. And readings taken while a threshold loads were not compared with each other, so a turn of one
knob explained the stamp of a later nudge too. Last, a stalled move explained every stamp until it settled: 34 of 35 nudges then opened an epoch too early, and none
once a command explained only one. Each of these four came to light only after the one before was fixed, so this rule deserves more suspicion.

The suspicion was right. By then the rule had four views of the knobs and two accounts of stamps, all made afresh for each transition, and fed with
the joined readings of the gateway and EPICS. We had tested it one case at a time, as the audit found them. `tests/control/test_lags.py` now draws
stories of 25 turns, nudges, stalls, stops, manual knobs and restarts, and compares every boundary with the truth, in both directions.

| Design | Stories with a transition too long | With a paused agent: stories with unsettled frames in a steady epoch |
|---|---|---|
| One rule for each transition, with its five patches | 21 of 100, by up to 0.6 s | 17 of 100 |
| **Each source keeps its own account, and gives one time: when its lags end** | 0 of 300 | 0 of 300 |

The account belongs where the facts are. EPICS has monitors and needs no guesses. For a gateway it is one set of suspects, kept next to the calls, so it sees every
reading, the answer to each order, and the gaps. The wrong answers came from those gaps: a turn during a pause explained the stamp of a nudge in the same
pause. Reading the old code also showed that a record's motion could explain a gateway's stamp, which no gateway could have announced. The price of the
new rule is that a move that starts while the agent stalls may cost the longest lag.

The first version charged gaps over 0.25 s, while the manual left only 25 ms to the gateway. The audit went straight for the time between: a pause of 0.17 s hid
the nudge in 7 of 9 tries. The two figures must be one. At 25 ms every steady reading would be a gap, and at 50 ms an ordinary hiccup of the scheduler would cost a
sample changer's 20 s. A stall of 0.1 s already uses up most of a transition's 150 ms, so both are now 0.1 s. That asks more of a gateway than the manual first did.

A nudge during another motor's own move is still not seen, if no readback shows it. We thought of counting stamps against the command's targets. But a
motor that backs off, or is jogged by hand, also gives spare stamps, and each would then cost the longest lag, 20 s with a sample changer. That breaks the
150 ms limit in a common case to cover a motion that ends within one reading, or within the tolerance. EPICS has a monitor for each record, so there the
agent knows, and a gateway that knows can announce the lag.

## Long transitions on four cores

Calm audits on four cores had transitions with 0.24 and 0.43 s of settled frames. We suspected a starved agent, a commit, or two slow round trips. A trace of the agent's calls
with its time on the run queue showed none of them. In one run the worst transition held 0.746 s and the next 0.057 s, and the agent never waited over 7 ms at a time in it. A `stop` had been rejected during the
load of a mask. That opened the transition, so that a second stop had an epoch to name. The audit sent none, and the transition lasted as long as the load, which is slow on four cores.
The worst of a second run, 0.082 s, was the same with a quick load.

Now the rejection only names the coming transition, and the stop against that number opens it. In virtual time, with a load of 3 s, the transition falls from 2.55 s to under 0.15 s.
Accepting the first stop was not built: it names an outdated epoch. A program that takes its second stop's epoch from the results, and not from the reply, can no longer withdraw a load.

No earlier counter reading can begin an epoch. A rest is proved only from the arrival of the reading that shows it, and the epoch already begins at the first count after that. So a slow gateway still costs
about three of its answers. Overlapping readings could save one of them, and were not built.
