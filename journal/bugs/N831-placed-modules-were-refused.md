# N831: modules with their own row and column were refused

**State.** Fixed.

**Found by.** A model that tested 0.5.0.

**How it showed.** Their raw files could not be replayed.

**Cause.** Each header's place had to be that of its file's number.

**Fix.** It only has to be the same throughout a port.

**Test.** `tests/adapters/test_jungfrau_raw.py`.

**Cost.** None.
