# 2.13: digits in a geometry hung both agents

**Found by.** A model, in the outside tests of 0.3.0.

**How it showed.** With 3,000 digits in `fs`, Stop got `unknown`.

**Cause.** The pattern for a number could split a run of digits anywhere, and was searched for at every place. The
cell's had the same form. Many unknown keys, panels or bad regions took quadratic time too.

**Fix.** The patterns are unambiguous and anchored, keys and panels are bounded while the lines are split, and panels
are compared in one array operation.

**Test.** `tests/control/test_generated_input.py`, which also feeds both parsers with damaged texts.

**Cost.** None.
