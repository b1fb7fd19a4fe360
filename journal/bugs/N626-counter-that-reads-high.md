# N626: a counter that reads too high mislabels frames

**State.** Fixed, but for one limit: a counter that counts on while the detector pauses. For a `time_s` that runs slow, see [N3642](N3642-a-slow-frame-clock-hid-a-high-counter.md).

**Found by.** A model that tested counting.

**How it showed.** A counter gained 8% for 12 s, and a knob was moved. 195 later frames counted under the earlier setting. A first fix cured that once a frame
had been saved. With no saved frame, it went on.

**Cause.** Elapsed time vouched for frames (`control/agent/counter/leaps.py`), at a rate that is measured from the same counter.

**Fix.** A steady epoch reaches only to the newest saved frame of its run, and on at the pace of the saved frames' timestamps until the counter's last
rise (`gains.py`). There is no allowance, so one frame too many is caught. A stray frame far ahead of the counter vouches for nothing (N1074).
Until a frame of the run is saved, the steady epoch takes none. It stays open, knobs can be moved, and the agent raises an alarm after 3 s.
[counter-steps.md](../counter-steps.md#until-a-frame-is-saved) has the options, and the rules that this replaced.

**The limit.** A counter that counts on while the detector pauses gives the same readings and records as lanes that are behind, and so does a `time_s` that runs slow.
Only sending every unsaved frame to a transition would close these.

**Test.** `tests/control/test_counter_glitches.py`: the small gain, a counter that is high in a pause, a step at a change of agent, and a gain while
nothing is saved, before and after the first saved frame. `tests/control/test_before_a_saved_frame.py`: moves, the alarm, pulse trains and the end of a series without any lane.
The gain without a saved frame, the moves and the trains were seen failing on 0.6.0.

**Cost.** A steady epoch's watermark trails by one more beat (25 ms) and the quickest save. Those frames go to the next transition. The agent reads
each edge node's newest rows twice a second, and twenty times while the watermark waits for them. While nothing of a series is saved, its frames are not yet
in `captured` or `missing`. They get there at the first saved frame, the next move, the end of the series, or after a minute. A move at that time puts them all in its transition.

**Attempts that failed.** Bounding every epoch by the saved frames alone gave a backlog to the next transition. Acting only on a lead of 0.25 s that
lasted 1 s missed smaller ones. Going on until the reading of the last rise arrived let 25 ms of frames through. Timestamps in other units gave a pace
that split sound epochs.

Taking the declared rate for the pace, before any frame is saved, passed the expected failure. But it split the epochs of sound pulse trains, and barred
moves at a true rate of twice the declared one: three tests failed. With no saved frame, those give the same readings as a counter that gains.

**A second attempt at the limit.** Until a knob moves, the agent sees the same in two cases: a paused detector whose counter counts on, and a sound one whose lanes have stopped. So any rule gives both the same boundary,
and is wrong for one of them. Edge nodes now tell their newest frame from memory, so the strict rule was built again: [never beyond a saved frame](../experiments/only_saved_frames.patch).

| In virtual time | Today | The strict rule |
|---|---|---|
| A counter that counts on in a pause, or a `time_s` that stands still | Wrong | Right |
| Settled frames in a transition, while saving is quick | 17 ms | 35 ms |
| The watermark while saving takes 0.4 s | Trails by 0.05 s | Trails by the saving time, which each move gives to its transition (N3115) |
| A sound counter while nothing is saved | Its epoch goes on | `captured` stands still. The frames go to a transition after a minute, or 1.5 s after the detector pauses (N3512) |

Five of 171 tests then fail, all for the last two rows. So it would put sound frames out of every data set after ordinary faults, to cover a counter that breaks its contract. It was not taken.
Two ways remain, and neither was built. Lanes could tell the newest frame that they have been offered, which removes the third row but not the fourth. Or a boundary's commit could wait for the timestamps of the frames around it,
which removes both, but holds up Stop and has to rewrite changes that are already queued. The expected failure is in `tests/control/test_high_counter.py`.

**Rank.** 1
