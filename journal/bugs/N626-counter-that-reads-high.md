# N626: a counter that reads too high mislabels frames

**State.** Fixed.

**Found by.** A model that tested counting.

**How it showed.** A counter gained 8% for 12 s, and a knob was moved. 195 later frames counted under the earlier setting. Earlier fixes left a counter that counts on while the detector pauses,
and a `time_s` that stands still ([N3642](N3642-a-slow-frame-clock-hid-a-high-counter.md)).

**Cause.** A steady epoch went beyond the newest saved frame: at first by elapsed time, and later by the counter's rise and the pace of the timestamps. None of those shows that a frame was taken.

**Fix.** While its series lasts, a steady epoch reaches only to the newest frame that an edge node has received (`Counting.confirmed_before`). The pace, the counter's excess and the dating by timestamps are deleted, with `gains.py`.
Three things keep the cost down:

- An edge node notes a frame when its record arrives, and not when it is synced. So a slow disk lengthens no transition.
- While the watermark waits, the agent asks every 40 ms, and every 20 ms once a command is accepted.
- A command ends the epoch within 60 ms of a frame's arrival, and waits up to 0.3 s for one. So a lane's period adds no more than that. With 30 ms, moves were too late for the test of a handover.

**Why no cheaper rule is right.** Until a knob moves, the agent sees the same in two cases: a paused detector whose counter counts on, and a sound one whose lanes are behind. Later frames could tell them apart only by `time_s`, and that is
what fails in N3642. So a frame that no node had before the move cannot be given the old setting.

**Test.** `tests/control/test_high_counter.py` now runs whole agents, and checks every watermark against the frames taken. Its two expected failures pass. `test_counter_glitches.py` and `test_before_a_saved_frame.py` have the rest.

**Cost.** In virtual time at 10 kHz, as the mean and the worst of eight moves of each kind, in ms:

| | Before | A lane that saves every 5 ms | Every 50 ms |
|---|---|---|---|
| The watermark trails the detector | 47, 62 | 38, 74 | 60, 112 |
| Settled frames in a command's transition | 23, 28 | 22, 34 | 46, 68 |
| The same, for a turn by hand | 53, 62 | 36, 52 | 67, 115 |
| From a command to its motion | 15, 17 | 14, 18 | 15, 18 |

On real processes, N3115's case with syncs of 110 ms gives transitions of 0.03 to 0.05 s. The drill `quick` passes at 2,500 frames/s on six shared cores. The price lies elsewhere:

- Frames that wait in their lanes when a knob moves go to the transition. At 10,000 frames/s, which is twice what those cores could save, `quick` had transitions of 0.21 and 0.24 s.
- While no frame arrives at all, `captured` stands still and the result is stale. The frames get their epoch when one arrives. After a minute, or 1.5 s after the detector pauses, they go to a transition, unless a gateway still holds them.
- A move then starts 0.3 s later, and gives all the waiting frames to its transition.
- The agent asks each edge node 25 times a second, where it asked twice.

**Attempts that failed.** Acting only on a lead of 0.25 s that lasted 1 s missed smaller ones. Going on until the reading of the last rise arrived let 25 ms of frames through. Timestamps in other units gave a pace
that split sound epochs, and so did the declared rate with pulse trains. The strict rule was twice built and rejected, because it gave a slow disk's backlog to the transition ([N3115](N3115-new-series-lengthened-transitions.md)).
[counter-steps.md](../counter-steps.md#until-a-frame-is-saved) has the rules for a series of which nothing is saved.

**Rank.** 1
