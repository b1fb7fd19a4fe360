# N847: first live look said no frames

**State.** Fixed.

**Found by** a model that tested 0.5.0.

**How it showed.** With `readback_lag_s = 1.2`, the first look at the live view found no frames.

**Cause.** It began from the last second's rows, none of which had its epoch yet.

**Fix.** The ledger keeps rows for that lag longer, before and between looks.

**Test.** `tests/ledger/test_live_frames.py::test_the_first_look_finds_frames_though_their_epoch_is_known_late`

**Cost.** The rows of one lag stay in memory.
