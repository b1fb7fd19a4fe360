# N826: frames of too few ports were not missing

**State.** Fixed.

**Found by.** A model that tested 0.5.0.

**How it showed.** Three of four ports fell silent, and 400 frames gave 200 of 200.

**Cause.** No frame of a minority of ports was counted.

**Fix.** It is captured and missing if a trusted port carries on the numbers. The tester's case then passed on real processes.

**Test.** `tests/adapters/test_jungfrau_acquisitions.py`.

**Cost.** If that port then skips a number, its later frames are still not counted.

**Later.** A tester broke this fix, and it was replaced: see N1010.
