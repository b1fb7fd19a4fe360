# N701: modules of different shots are joined

**State.** Open.

**Found by.** A model. It is a known issue of 0.5.0.

**How it showed.** Modules that begin with one number on different shots, or a port that missed a short acquisition, gave mixed frames with no warning.

**Cause.** Numbers and timestamps can be the same for different shots.

**Tried.** A port that missed a fall is now found by its times of arrival (N1004), which ends the second kind under any one fault of the seeded test. Refusing modules whose timestamps differ was weighed and not built: slsDetectorPackage starts even synchronised slaves before their master (its issue 720), so sound detectors may differ, and there was no real one to check. Nor would it help where timestamps count from each module's first shot.

**Test.** `test_a_module_that_begins_one_shot_later_with_the_same_number_and_timestamp_is_masked` in `tests/adapters/test_jungfrau_joiner.py`, expected to fail.

**Cost.** None.

**What is left.** A module that begins a shot later looks like a receiver that is one period slower. Masking every such port would stop verdicts at any high rate, where a period is less than a network's jitter.

Of 1,000 stories with three faults, 10 mixed or doubled shots. N1410 and N1411 ended seven. The other three, and 2 of 1,000 with two faults, mix shots (`test_nor_after_three_faults`, expected to fail).
In each, the numbers are set back, a port is out of step by whole acquisitions, and a backlog hides the times of arrival. The first parts then have the very headers of a sound backlog, which must be joined (N1033).
Only the end of the backlog could tell, and frames cannot be held until then.
