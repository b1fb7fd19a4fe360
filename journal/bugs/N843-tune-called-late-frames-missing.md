# N843: tune called late frames missing

**State.** Fixed.

**Found by** a model that tested 0.5.0.

**How it showed.** With frames 0.75 s late, a tune rested with "Most frames are missing".

**Cause.** It gave up on a reading's frames after 0.3 s, though results are fresh for 1 s.

**Fix.** It gives up that early only if it has a quarter of them, and otherwise waits for 1 s.

**Test.** `tests/api/test_tune_endings.py::test_it_waits_for_frames_that_are_late`

**Cost.** While over three quarters of the frames are really lost, a reading takes 1 s.
