# N3173: values reached no frame of a burst, and a shot that was listed twice lost its value

**State.** Fixed.

**Found by.** A model that tested 0.7.0 on real processes.

**How it showed.** `add_values` succeeded, and no frame had a delay. A second line for a shot in one call made its value missing.

**Cause.** An id that two frames had named neither. Two numbers of one date counted as a conflict.

**Fix.** Neighbouring frames with one id are one shot, and all get its value. Of two lines the later counts, also across the requests of one call. A call for a run that has ended is refused if it reaches no frame. For a run that goes on, ids that match nothing cannot be told from those that come early.

**Test.** `test_the_frames_of_a_burst_all_get_the_value_of_their_pulse_id`, and `test_a_call_corrects_what_release_0_7_stored_and_its_later_line_counts`. The cases `values_for_a_bursts_id_reach_no_frame` (235 of 235 frames) and `shot_listed_twice_loses_its_value` (0 of 50 lost) pass.

**Cost.** None.
