# N819: late receiver made a new run

**State.** Fixed.

**Found by.** A model that tested 0.5.0.

**How it showed.** A receiver woke 12 s after the end, and 200 shots gave 400 captured.

**Cause.** After 10 s all ports are put level, so the queue looked like numbers that had fallen.

**Fix.** A part that carries on its port's unended acquisition, by first number, number and timestamp, is no fall. The tester's case then passed on real processes.

**Test.** `tests/adapters/test_jungfrau_acquisitions.py`.

**Cost.** That queue is dropped. Its frames were already saved with the port masked.

**Later.** A tester broke this fix, and it was replaced: see N1005.

**Since then.** The rules that used times of arrival are gone: see [joining by numbers and ids](../jungfrau-joining.md).
