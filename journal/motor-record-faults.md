# Believing a motor record

## The problem

Release 0.2.2 knew one fault of a motor record, the severity `INVALID`, and had met only caproto's imitation of the record.
To see the real behaviour, we compiled `motorRecord.cc` of epics-modules/motor (b43050de) against EPICS base, with a
device support of twenty lines that reports only on a change or on request, as asyn controllers do. The IOC ran on
loopback, and one script drove it with the old code and the new. No hardware and no real driver took part.

| Case | What the record did | 0.2.2 | Now |
|---|---|---|---|
| Problem bit | `MAJOR`, `STATE`; `DMOV` 1 and the last position | Healthy. It wrote a target, to which our controller moved when it was back | Silent; the move fails |
| Communication error, then a stop from anybody | `INVALID`, `COMM`; after the stop, no alarm and no bit in `MSTA` | Healthy | Silent, and the alarm is back in 20 ms |
| `DISP` on | Ignored the target and the stop | No error | The move fails; so does a stop of a moving motor |
| `SDIS` disables | Stored the target, left `DMOV` at 0, and moved when next processed after being enabled | No error, and the late move | The move fails, and nothing moves later |

## Options

- **Read `DISA` and `DISV` before a move.** They change only when the record is processed. On the real record `DISA` was
  still 1 after the motor had been enabled, and the source shows that it is still 0 after a disabling. So this alone would
  refuse good moves and allow bad ones.
- **Write the target, then read `DISA`, and take the target back.** The record lowers `DMOV` before it finds that it is
  disabled, and `DMOV` stayed 0 until the record was enabled and processed. No epoch could begin meanwhile. This is kept
  only for a record that is disabled in the milliseconds between the check and the write.
- **Ask for a status through `STUP`.** Not tried. By the source, a disabled record leaves the request standing and then
  rejects further ones.
- **Write `PROC` first.** Chosen. A record at rest then reads `SDIS` and asks its driver for the status, so one write answers
  both questions. A move took 8 to 24 ms to send where it had taken 1 to 2, with a controller that polls every 20 ms.

The same write ends the doubt after a fault. Remembering the fault until the driver next reports by itself would not do:
a recovery then changes no field, because the stop has cleared them already.

## A stop does not clear a stored target

Release 0.4.0 and its mock assumed that `STOP` always copies the readback to `VAL`. By `do_work` in `motorRecord.cc`, it does so
only during an ordinary move. At rest, or while the record brakes by itself, it passes the stop to the driver and leaves `VAL`.
The driver's answer then processes the record, so our own stop started the move. With the mock corrected, four new tests failed.

We built the real record again (EPICS base from conda-forge, a simulated controller that brakes over 2 units) and stopped it with
both versions. The motor began at 2.

| State at the stop | Where 0.4.0 left it | Now |
|---|---|---|
| Target 20 written while disabled; stopped before or after being enabled, `DISA` current or stale | 20 in all four | 2 |
| Moving up, at 8, and braking for a new target of -10 | -10, and the stop reported success | 8: it brakes, and returns to where it was |
| Moving up, with or without a further target the same way | Stopped | Stopped |
| `SPMG` at Pause, target 20 | At rest, `VAL` 20 | The same |

The second row was not known. It came from reading the same branch of the source.

- **`SYNC`** is reached only when no target is pending, so it would start the move.
- **`VAL = LVAL` always.** For a moving record `LVAL` is the earlier target, to which a reversing motor would then go on.
- **`VAL = RBV` always.** A disabled record's readback is frozen and may differ from `LVAL` by a few steps, which would be a new move.
- **`LVAL` if disabled, otherwise `RBV`, and then `STOP`.** Chosen. It costs one read before each stop, or 0.5 s if that IOC hangs.
  A paused record is left alone: it has copied the target to `DVAL`, so setting `VAL` back would only hide it.

That read opened three holes, each shown by a test in `tests/control/test_stops.py`:

| Hole | Cure |
|---|---|
| An agent that was paused in the read wrote `STOP` when it woke, into its successor's move | It looks at its lease before each write |
| It wrote its old `VAL` too, which is a move | It first commits that it is about to, so a successor stops the records but moves none until that agent stands down. Only a stop that finds a stored target pays this commit |
| A record that was away at the stop kept its stored target, since later tries stopped only what moved. The stop reported success | Later tries also look for a stored target |

## What remains

- A disabled record's position is believed, although it is frozen. Motors are often disabled in order to lock them, and
  calling that silence would end all epochs.
- Processing a record also starts a target that somebody else left in it while it was disabled. Ours follows at once.
- A first guess, that `DISP` reads as a number everywhere, was wrong: caproto serves it as empty text.

## Each field's use, and the rules for a lost agent

Moved from the manual, as it stood before release 0.5.0.

| Field | Use |
|---|---|
| `VAL` | The absolute target is written once. A command fails unless the IOC lets the agent write to both `VAL` and `STOP` |
| `RBV` | The position. A change beyond `tolerance` ends the epoch |
| `DMOV` | 0 means moving |
| `LLM`, `HLM` | A target outside them fails the command, and no knob of it moves |
| `SET` | While it is on, a command fails, since the write would redefine the position and move nothing |
| `SPMG` | At Stop or Pause a command fails, since the motor would move only later |
| `DISP` | While it is on, a command fails, since the record ignores writes |
| `DISA`, `DISV` | While the record is disabled through `SDIS`, a command fails, since the motor would move only later. Its position is still believed |
| `SEVR`, `STAT`, `MSTA` | `INVALID`, a communication error or the driver's problem bit (`MAJOR`, `STATE`) counts as silence: the epoch stops growing, after 2 s a transition begins, and a command fails. A stall does not |
| `PROC`, `STUP` | A record at rest is processed before each move, and once after a fault. That reads `SDIS` and asks the driver for its status, which must come within 1 s |
| `LVAL` | A record that holds a target which it has not begun is not processed, since that would start it. After a fault it counts as silent until the next `stop` command. The record's own `STOP` would keep that target, so `stop` first sets `VAL` to `LVAL` if the record is disabled, and to `RBV` if it is moving. A target that waits for `SPMG` to be switched to Go is left |
| `STOP` | Written once for every record, to all at once, by `stop` and when a move times out. A stop with `only` goes to its move's records alone. A record whose IOC is away or silent gets it if it is moving within 0.2 s of its return, also from a successor. The stop fails if a record is still moving that is disabled, or whose `STOP` the agent may not write |

Any write to a record, even a stop, clears the alarm of a communication error. So after a fault the agent believes the
record again only when the driver has given a fresh status. If the alarm was cleared before the agent started, the fault
shows at the first move. An agent that may not write to `PROC` has to take the record's fields as they are.

A channel that has been away for 5 s is searched for afresh, so the agent finds an IOC again however long it was silent. On Linux, a
connection is dropped if the IOC's machine takes over 1 s to acknowledge a write, so no write arrives after an outage of the network.

A record cannot tell a deposed agent from the active one. Three rules stand in for that:

1. Just before each write of `VAL` or `STOP`, an agent commits under its lease. So a move that times out is stopped only while the
   store and two edge nodes answer.
2. That commit says that the move is about to be written. A successor sends an accepted move only if there is no such commit.
   Otherwise it reads the record, and opens an epoch where it is.
3. If that write may still be to come, moves of records are rejected until the old agent answers as a standby.
   Epochs, results, `stop` and other knobs carry on. If its machine is gone, make sure that it is off, and run
   `beamloop steer --confirm`.

A successor cannot know what the records did before it looked, so a takeover opens a new epoch with the same setting.
