# N829: lost last images never turned missing

**State.** Fixed.

**Found by.** A model that tested 0.5.0.

**How it showed.** With `counter_pv`, 50 lost images kept an epoch `closed`.

**Cause.** An idle receiver always said that it might yet save later images.

**Fix.** It stops saying so 10 s after the series' `end` and last image.

**Test.** `tests/adapters/test_dectris_held_images.py`.

**Cost.** An image that the network holds for longer is first called missing, and then added.
