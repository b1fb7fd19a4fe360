# N668: a move that stopped the jet had no verdict

**State.** Fixed.

**Rank.** 1

**Found by.** A model, while it worked on [drop-outs](../dropouts.md).

**How it showed.** After a move that steered the jet out of the beam, the verdict read "Too early to tell" for the whole stay.

**Cause.** Such a stay has no frames with jet, and so no rates to compare. Its one long drop-out was discarded as an accident.

**Fix.** `verdicts/counts/stoppage.py` blames the move if the jet was seen to run just before it, was seen to be gone just after it, and has stayed away for longer than it ever has.
The crystals must have gone with the ring, and a knob must have changed. The verdict is withdrawn if the jet comes back.

**What failed.** The first fix, fe0d613b, [blamed moves for a shutter and for an unwatched jet](N1039-N1040-a-move-was-blamed-for-a-shutter-or-an-unwatched-jet.md).

**Test.** `tests/verdicts/test_stoppage.py`. Six of its cases fail with the rule switched off. On real processes at 200 Hz, the verdict came 5.2 s after the command,
and stood after the ledger was killed and restarted. It was not run beside a ledger of 0.5.0.

**Cost.** On six jets that drop out by themselves, at most 2% of 1,000 idle moves are blamed. Those are the rows of that test. A checkpoint grows by up to 12 kB for an epoch with dark frames.

**A faint background.** Under 0.15 photons a pixel, a row [did not tell beam from a shutter](N1071-a-drifted-pedestal-passed-for-beam.md). A flag for photons that thin out away from the beam
gave the verdict at 0.03 photons a pixel, after 4.8 s on real processes. It was [undone](N1153-a-step-of-the-pedestal-passed-for-beam.md), since it also called a closed shutter worse.

**Not taken.** Trusting any photons, or any counting detector. A sender that rounds an integrating detector's noise to whole photons gives even light behind a closed shutter, which would be called worse.

**The second fix.** The rule ignored the beam monitor. A frame whose monitor is above 0 now shows beam whatever its background, so such a move is worse in vacuum too.
Without a monitor no rule can call it, since a closed shutter gives the same frames. So a stay that lost its jet or beam before it could be judged is told what was seen, after one second
(`verdicts/counts/empty_end.py`): "No hits since the move: no jet, or no beam", or with one cause where the frames show it. Its calls stay undecided.

**Its test.** `test_with_a_monitor_a_move_that_stops_the_jet_is_worse_on_any_background` and `test_a_stay_without_jet_is_told_what_was_seen_when_the_move_cannot_be_blamed` replace the expected failure, which asked for "worse" without a monitor.
On real processes at 100 Hz with empty frames, the headline came 1.8 s after the command. With a monitor, "Worse: no jet" followed at 5.2 s. Both stood after the ledger was killed and restarted.

**Its cost.** A monitor that read above 0 before a closed shutter made that shutter a stopped jet, so trusting the monitor was [undone](N2140-a-monitor-before-the-shutter.md). The counts are a new field of a stay's evidence, since an older ledger could not read a longer `Stoppage`.

**What one move cannot show.** In vacuum a missed jet may give dark frames, like a shutter, and then stays undecided. A clog that begins well into a stay withdraws "Better" and lowers
the setting's rank, but one spell of it is not called "Worse": it gives the frames of `test_dropouts_that_come_by_chance_are_seldom_put_down_to_a_move`. A trial counts both against the setting.
"No gain larger than 1%" for a fall to 0.6 was a true bound from few frames.
