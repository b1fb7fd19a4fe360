# N1021: cancel halted nothing after a command

**State.** Fixed.

**Rank.** 1

**Found by** a model that tested the first fixes.

**How it showed.** After a rejected command, Ctrl-C let the tune's motor run on.

**Cause.** A move was halted only if the tune itself had given the permit back.

**Fix.** A tune's move ends with its permit, whatever ends that.

**Test.** `tests/api/test_tune_endings.py::test_a_cancel_halts_its_motor`

**Cost.** A rejected command halts the move of a tune. A gateway without `stop_knobs` then halts all its knobs.
