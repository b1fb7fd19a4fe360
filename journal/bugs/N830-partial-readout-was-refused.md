# N830: a partial readout was taken for lost packets

**State.** Fixed.

**Found by.** A model that tested 0.5.0.

**How it showed.** A run of `readnrows 248` was refused.

**Cause.** All rows were expected.

**Fix.** The master's `Number of rows` is read.

**Test.** `tests/adapters/test_jungfrau_raw.py`.

**Cost.** None. The live stream does not have that number, so it still needs half of the rows.
