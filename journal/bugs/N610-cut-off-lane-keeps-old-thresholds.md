# N610: a lane that is cut off keeps the old thresholds

**State.** Fixed, with a limit.

**Found by.** A model. It is a known issue of 0.5.0.

**How it showed.** It stores hits of the new thresholds as blanks. The epoch warns of it.

**Cause.** It cannot hear of the change.

**Tried.** First a measurement of the proposal to keep pixels by the loosest thresholds. Of 100 ideal synthetic blanks, those with at least one peak were 4 at `false_peaks` 0.05, 13 at 0.25, 74 at 3 and all at 1,024, the highest that is allowed.
So the loosest thresholds keep everything.
After a fall of the energy that nobody tells of, most weak hits keep their pixels, but as blanks (N609).

The rule of late frames (N1007) does not carry over. A late frame is reduced after the change is known, so its possible settings are few. A cut-off lane must decide before it can know, among all settings, and cannot hold raw frames for a cut of any length.
Refusing the change while a lane is silent would save no pixel: the old thresholds would drop the same ones. Holding raw frames for half a window would cover only cuts of about 2 s, which is as long as a lane takes to notice one.

**Built, and taken out again.** Each was run against the expected failure and `tests/edge/test_reducing_lanes.py`.

| While it hears no node, a lane | Result |
|---|---|
| reduces nothing, and holds raw frames | They age out with the window. The lane's case fails still, and `test_no_frame_is_missing_after_every_edge_node_was_down_for_30_s` fails |
| searches blanks again at half of `min_peaks` | The lane's case passes, and the rack's does not. But this acts in every outage, with or without a change. Of 400 synthetic crystals with a log-normal number of spots, 383 are then hits in place of 290. The extra ones take memory from sure hits. They also get another version, so verdicts lack those blanks |

The second trades a wrong hit rate in each outage for hits in the rare one during which somebody lowers a threshold.

**Fix.** Keeping a frame no longer makes it a hit. A lane or node that has had no word of an agent for 1 s stores every frame with three peaks as [a near miss](../near-misses.md).
Whatever the default thresholds accept is kept at all times. Such rows still have the old settings' version, so they stay out of verdicts.

**The limit.** A frame that shows under three peaks is dropped, though an unheard calibration or `false_peaks` might make it a hit. Near misses take at most a quarter of a cut-off lane's memory.

**Test.** `test_a_lane_or_rack_that_is_cut_off_from_all_others_stores_no_hit_as_a_blank` in `tests/edge/test_missed_changes.py`, and `test_a_jump_by_hand_in_an_outage_of_the_agents_loses_no_weak_hit` in `tests/edge/test_knob_energy.py`, which were both expected to fail. Also `test_weak_patterns_are_kept_only_while_no_agent_is_heard` in `tests/edge/test_near_misses.py`.

**Cost.** Weak patterns are stored during an outage of the agents.
