# N3325: the result PV left out every knob that takes a name

**State.** Fixed.

**Found by.** A model that tested the clients on real processes.

**How it showed.** The PV showed the same setting before and after `sample=thaumatin`.

**Cause.** `knob_values` is an array of numbers, and other values were dropped.

**Fix.** The fields `named_knobs` and `named_values` hold them.

**Test.** `tests/api/test_scans_and_pv.py`, `test_the_pv_names_the_sample`. The tester's script passes.

**Cost.** None.
