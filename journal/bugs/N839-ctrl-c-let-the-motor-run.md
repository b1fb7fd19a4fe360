# N839: ctrl c let the motor run

**State.** Fixed.

**Found by** a model that tested 0.5.0.

**How it showed.** After Ctrl-C, a tune's motor ran on to its target.

**Cause.** The runner waited for the move's end before it looked for a cancel.

**Fix.** It gives the permit back at once, and the agent then halts the move.

**Test.** `tests/api/test_tune_endings.py::test_a_cancel_halts_its_motor`

**Cost.** A gateway without `stop_knobs` halts all its knobs.
