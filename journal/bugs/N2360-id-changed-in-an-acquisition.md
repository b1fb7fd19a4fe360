# N2360: shots were saved twice when the id changed during an acquisition

**State.** Fixed.

**Rank.** 2

**Found by.** A model's test of steady stretches, which changes one port's id at random.

**How it showed.** Half of the ports got a new id some frames before the others. The others' halves of those frames were saved under the old id, and then theirs under the new one.
The manual says not to change the id then, but slsReceiver allows it.

**Cause.** Exactly half of the ports make a frame if one of them has taken part in the latest acquisition. A port that had changed its id still counted as such a one.

**Fix.** It stops counting once a frame is accepted without it, as a port does whose numbers have fallen.

**Test.** `test_no_shot_is_saved_twice_if_half_of_the_ports_get_a_new_id_some_frames_before_the_others`, which failed before.

**Cost.** Those few frames lack half of their ports.
