# A pixel function's error ended the lane, and some blocks were never settled

**Found by.** A model that had not written the code, in the outside tests of 0.3.0.

**How it showed.** One `KeyError` lost every block. A lane that was left before it had run, or a shape of numpy
integers, gave no callback.

**Cause.** The raw path caught only `InputError`. Only `run` settled blocks, and it can be cancelled before it begins.

**Fix.** Any error or hang in getting or packing pixels counts as a rejection of that block. Shapes become plain
integers. Leaving the lane settles its blocks, and those that are offered later.

**Test.** `tests/edge/test_lane_guards.py`.

**Cost.** None.
