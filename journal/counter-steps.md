# A step of the counter needs time or a saved frame

**Problem.** Two expected failures in `tests/control/test_counter_glitches.py`. A glitch of under 2 s of frames (`PROMPT_S`) was believed at once,
since a pulse train looks the same. After a longer glitch with no frame saved, a steady epoch opened and followed the wrong count. Real frames later took
those numbers, under a setting that was no longer in force.

**Choice.** `PROMPT_S` is gone. A reading may be one block ahead of elapsed time. Anything more is doubted, and the edge nodes are asked every 20 ms.
It is believed as soon as the counter is ahead of the saved frames by no more than a block, or than those frames are ahead of time. If no frame is saved,
the transition lasts until one is.

| Option | Outcome |
|---|---|
| Only delete `PROMPT_S`, and keep the floor of 1,024 frames | At 120 Hz that floor is 8.5 s. The block is now 0.25 s of frames, from 16 to 1,024 |
| Believe any step once the frames outrun time | Not built: on a detector with trains they always do, so every glitch would pass |
| Let an idle counter save up time for the next train | Not built: a triggered detector would always have credit for a glitch |
| Keep the doubted readings, and apply each when a frame reaches it | Not built: clock times and the measured rate take a reading for fresh |
| End the transition only by a saved frame | Not built: after a lost last burst nobody could move, and a scan would wait for ever. It also ends after 2 s of rest, and the next rise then needs a frame |

**Wrong guess.** That `PROMPT_S` served only pulse trains. It also hid four errors in the elapsed time, each found by an existing test: a count PV that is away, readings that
list no series, readings beyond `MAX_FRAME`, and a successor's dating of its inherited count, which is good to 2 s only (seed 1 of `control/seeded`).

**Cost.** A train of over one block is counted when about half of it is saved: within 0.2 s in the test, whose lane saves every 50 ms. After an
unproven step, no move is accepted while the counter rises and no lane saves.

**Found in review**, with trains, rates of 8 and 20 times the declared one, and lanes that save up to 3 s late:

- Time vouches for a train of 1 s after 0.75 s, but the doubt ended after 0.65 s. With slow lanes, all 32 s of a run went to a transition. A step now stays in doubt if time will vouch for it within 2 s.
- At 80 kHz a block is 13 ms of frames, no more than the error of the rate over a train. Time then never caught up, and nothing was counted for 20 s. The first 2 s now have a margin of a tenth. An unbounded one would believe any lasting glitch in the end.
- If a series' first count was doubted, the sequencer still held that the series had ended, as the one before had. It closed the new epoch, so the first burst went to a transition.

**A glitch within a burst.** Believing a burst at its half also believed a glitch of the burst's size, and frames after a turn by hand then kept the old setting.
Now, during a doubt, the count follows the highest saved frame. The reading itself is believed once the frames are within 0.25 s of frames of it.

- Only waiting for the last block was not built: it would send all of a burst with a lost tail to a transition. Now only the tail goes there, if it is over 0.25 s of frames and time does not vouch for it. It stays captured.
- Elapsed time still runs from the last believed reading. Added to the followed count, it would vouch for any lasting glitch.
- Lanes that stay far behind cannot be told from a lasting glitch, so a doubt can last. A doubted reading that the frames have reached therefore dates the count. With lanes 1 s behind, results are under 1.3 s old and moves settle.
- Asking for one block (at most 1,024 frames) was not built: at 80 kHz that is 13 ms, less than lanes take to save, so a doubt would never end.
- The half still suffices where no open epoch takes the step: for a leap, and for a first count.
- At 10 kHz, with lanes 0.5 s behind, trains of 1 s in 5 s are at most 0.59 s late, where they were 1.19 s late and raised an alarm. The cost: at 20 times the declared rate, with such lanes, the doubt lasts, and the watermark stays 0.56 s behind where it caught up before.

**A counter that creeps.** Of 240 invented counters (spikes, ramps, stairs and flicker, on trains and steady rates, with slow lanes and lost agents), nine put frames from after a turn by hand
into the epoch before it, by up to 5 s. Most crept ahead by under a block a reading, and each reading got a new block. Once the small steps add up to a block and the lag, the edge nodes are now asked, and while
frames are being saved a reading gets no more than time allows. Only those frames tell such a counter from a detector that is faster than the rate in force.

| Option | Outcome |
|---|---|
| One block for all readings, whether frames are saved or not | No rate is measured in a doubt without frames. At four times the declared rate, `counter_pv` then gave one series the next one's count in 7 of 24 seeds. At 1.5 times, with lanes 2.5 s behind, 4 s went to a transition |
| The same, but believe small steps after 0.65 s without a saved frame | The same 7 of 24 |
| **Doubt them only while frames are being saved** | None of 24, and no transition. At 1.5 times, with lanes 1 s behind, the watermark trails by 1 s until the rate is known |

**What is left.** A creep is believed while no frame is saved, as between two trains, or if it gains under a tenth. A glitch within one block is believed, or within 0.25 s of frames if it comes with a burst. So is one of up to 2 s that falls on a successor's first reading.

## Until a frame is saved

The sections above describe the rules up to release 0.6.0. By then a steady epoch was also bounded by the saved frames and their pace, but only once there was one
([N626](bugs/N626-counter-that-reads-high.md)). Now the counter vouches for nothing until a frame of its run is saved.

| What happens to the waiting frames | Outcome |
|---|---|
| After 1.5 s they go to a transition that lasts until a frame is saved, as after an unproven step | No move is accepted in a transition, so a beamline without a lane could not move its motors. Lanes that start 2 s late would cost the first frames their setting |
| A transition every few seconds, each followed by a steady epoch | Not built: thousands of empty epochs in a shift of commissioning, each of which outdates commands |
| **The steady epoch stays open, and takes them once a frame is saved** | Moves work, and late lanes lose nothing. Until then the frames are not in `captured`, so an alarm says what is wrong. After a minute they go to a transition ([N2181](bugs/N2181-unsaved-frames-were-never-captured.md)) |

A steady epoch now protects itself in every case, which made these rules needless: the pace of the run before, the bound on a run's first reading, a new agent's first look at the edge nodes, the transition
for a rising counter that is ahead of the saved frames, and the wait for a saved frame after an unproven step. The last one had barred moves for good ([N2180](bugs/N2180-stall-barred-moves-for-good.md)).

**Wrong guess.** That a reading needs to be vouched for only once. During a doubt no new reading is taken in, so a burst whose only saved frame was found a moment after its reading went to a transition.
The latest reading now stays available until a newer one replaces it.

**What the tests had hidden.** The test bench had no lane, so six tests of the watermark's delay, or of the settled frames in a transition, had left out the wait for saved frames. With a lane that saves every 50 ms,
limits of 40 or 50 ms gave 40 to 145 ms (the last with syncs of 0.1 s), and one of 150 ms gave 157, for a person who stops and starts. They now use a `recorded` series, which waits for no frame, and keep their limits. Five of them also run with a lane, and then allow for its period. The sixth loses an edge node, and gave 96 ms with a lane, against 40 without. Every other test has a lane unless it says otherwise.

## The thresholds for steps and leaps

Moved from the manual, as it stood before release 0.5.0.

Frames under a run that has not begun, or ahead of the counter, are saved like any others. A ledger keeps up to 64 MiB of their
records in memory, and reads the rest again from the edge nodes if the epoch map reaches them. They then count. Meanwhile it goes on with
all other frames. If they are over 10 s ahead of a counter that was just read, or lie behind it in no epoch, its alarm `identity` names their lane.

The counter **leaps** if it rises by more than 131,072, and by ten minutes of frames more than the time since its last reading allows.
At most an hour of that time counts. An agent that takes over counts it from the last frame's clock time, and at an experiment's first start it is zero. If the new reading lasts for 0.65 s, the gap becomes a transition whose result has `leap` set.
Its `captured` includes the numbers that were left out, and they are listed as missing, in ranges. It has no windows, and costs the same
whatever its size. Frames that arrive for it are counted and indexed. A smaller step is taken for missing frames.

A steady epoch grows only as far as elapsed time or a saved frame allows. A reading may be ahead of them by 0.25 s of frames, but by at least 16 and at most 1,024,
and by any frames that it reports as late. A larger step waits for the edge nodes:

| They save | Then |
|---|---|
| Frames that have made the step too, as in a pulse train | It is believed once they are within 0.25 s of frames of the counter |
| Frames that have not, at least one every 0.65 s | The count goes only as far as they do. Results are as old as the last reading that they have reached, and beyond 2 s the agent has an alarm |
| Nothing for 0.65 s | Unless time catches up with it within 2 s, its unsaved part gets a transition like a leap. That lasts until a frame from beyond the step is saved, or the counter has rested for 2 s |

If the counter then falls back, it goes on under numbers that have their epoch already. Until it has caught up
or the detector is armed again, results are stale, the epoch has the warning `counter`, and every move is rejected.

## When the image counter's PV is believed

Moved from the manual, as it stood before release 0.5.0.

`counter_pv` names a PV that counts the images of the present acquisition from 0, and `counter_ioc` its IOC. `counter` is still needed: it tells
one acquisition from the next, and passes the run to the lanes. `captured` is the greater of the two counts, so frames
that never reached the gateway show as missing. `counter_lag_s` is required, and must cover the PV's update period. The PV is believed only from a moment at which the gateway got a punctual image of
the series, and only while it is too high to be the count of a new one: above twice what `rate_hz` gives in `counter_lag_s` and the time since its last reading. Otherwise, as in a shorter series, the gateway's count stands. While the PV cannot be read, results are stale, and frames are still saved.

A counter of your own may leave `captured` at `first_frame`, and all counting to the PV. The PV is then believed once it shows 0 or changes,
or once a frame of the series is saved. Set `ended`, and wait `counter_lag_s` before the PV is reset. If the last count of a series was not read, its run ends
with a transition, which takes the remaining frames and has no `fraction`.
