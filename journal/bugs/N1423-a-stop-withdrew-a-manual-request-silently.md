# N1423: a stop withdrew a request to a person without a word

**State.** Fixed.

**Rank.** 2

**Found by** a model that had not written the code.

**How it showed.** A stop came while `sample = B` waited to be confirmed. The page said "The motors have stopped", and frames counted as A, though B may have been mounted.

**Cause.** After a stop, only motors were checked against what had been asked for.

**Fix.** The epoch that follows has a warning, which names the withdrawn value and the one that frames count as. Nothing can read such a knob, so only the person can tell which is right.

**Test.** `tests/control/test_turns_by_hand.py::test_a_stop_that_withdraws_a_request_to_a_person_says_what_frames_count_as`, seen to fail without the fix. It was not run on real processes.

**Cost.** None.
