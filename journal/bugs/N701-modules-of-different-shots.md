# N701: modules of different shots are joined

**State.** Fixed where the modules have pulse ids. Without them, a module that begins a shot later is masked once hits have shown it, on one machine or several, and a warning says that the frames until then are mixed. That rest, about 10 to 170 mixed hits, is [beyond fixing](../modules-out-of-step.md#what-cannot-be-noticed). A second model checked that argument.

**Found by.** A model. It is a known issue of 0.5.0.

**How it showed.** Modules that begin with one number on different shots, or a port that missed a short acquisition, gave mixed frames with no warning.

**Cause.** Numbers and timestamps can be the same for different shots.

**Tried.** A port that missed a fall is now found by its times of arrival (N1004), which ends the second kind under any one fault of the seeded test. Refusing modules whose timestamps differ was weighed and not built: slsDetectorPackage starts even synchronised slaves before their master (its issue 720), so sound detectors may differ, and there was no real one to check. Nor would it help where timestamps count from each module's first shot.

**Test.** `test_a_module_that_begins_one_shot_later_with_the_same_number_and_timestamp_is_masked` in `tests/adapters/test_jungfrau_acquisitions.py`, expected to fail.

**What is left.** A module that begins a shot later looks like a receiver that is one period slower. Masking every such port would stop verdicts at any high rate, where a period is less than a network's jitter.

**A further fix.** Most mixed stories had numbers that are set back, a port that is out of step by whole acquisitions, and a backlog that hid the times of arrival.
But the stream did show it: the port had sent more or fewer acquisitions, counting ends without frames. So each port's are now counted, and in a backlog only equal counts are joined (`adapters/sls/serials.py`). The rule only masks parts, and moves none.
It ended nine of the ten failing stories that were studied. On 2,000 fresh seeds each, those that mixed or doubled shots fell from 2 to 1 with two faults, and from 10 to 3 with three.
With one fault no frame was masked that had been whole. With three, 0.08% were.
At first a lone port's frames, which are too small to be saved, shut out the backlog of all the others. And a masked part still gave its timestamp to the frame.

On real processes, a module took no frame of 30 blank shots, and the next acquisition waited in the same backlog. All 30 blanks became hits before, and none after.

**What is left of that.** A port whose stream lost an acquisition together with its end, within a backlog (`test_nor_after_three_faults`, one seed, expected to fail). Its parts have the very headers and count of a sound backlog, which must be joined (N1033).
Only the end of the backlog could tell, and frames cannot be held until then.

**With files.** If slsReceiver writes files, its `fileIndex` rises with each acquisition, and now corrects a port's count. That cures the story above (`test_the_file_index_shows_that_a_port_in_a_backlog_has_missed_an_acquisition_and_its_end`). It was not run on real processes.
Without files, 4 of 2,000 fresh stories with three faults mix or double shots, and none of 4,000 with one. One fault is enough if acquisitions begin within 0.4 s of each other, since the lost one's frames still wait for the port.

**The redesign.** All the rules above are replaced: see [joining by numbers and ids](../jungfrau-joining.md). Parts are joined by their headers alone, and a fall of the numbers without a new id is refused.

**Its tests.** The property test in `tests/adapters/test_jungfrau_joiner.py`. In `tests/adapters/test_jungfrau_faults.py`, seed 2236 and the very short acquisition now pass, with ids.

**Its limit.** The numbers fall without an id, and a stream also loses the frames around that fall. `test_a_port_that_lost_the_acquisition_before_a_first_fall_is_not_joined_with_it` is expected to fail.

**Its cost.** A detector that sets its numbers back without ids saves only its first acquisition, until its user does what the alarm says.

**A module that begins a shot later.** Hits light all modules at once, so the gateway now compares when each port flashes: see [modules out of step](../modules-out-of-step.md), which also says what cannot be noticed.
The test that was expected to fail now has hits, and passes for six layouts. `test_a_module_that_is_out_of_step_is_masked_before_any_hit_has_come` keeps its story of blanks, and is expected to fail.

**Several machines, and pulse ids.** `test_the_machines_together_notice_a_module_that_is_a_shot_out_of_step` and `test_pulse_ids_show_a_module_that_is_out_of_step_from_the_first_frame_on` cover the last two fixes.
