# N835: hold swept in the dark

**State.** Fixed.

**Found by** a model that tested 0.5.0.

**How it showed.** Without a beam monitor, a hold searched its whole range while the shutter was closed.

**Cause.** Only a monitor could show that there was no beam.

**Fix.** The ledger reports `Ring.dark`, and the tune rests on it. A tune that has seen no light yet, or has confirmed a dark place (N1020), still searches: in vacuum, a missed jet looks the same.

**Test.** `tests/api/test_tune_endings.py::test_without_a_monitor_a_hold_rests_while_the_frames_are_dark`

**Cost.** The ledger keeps four more bytes a frame for 8 s.
