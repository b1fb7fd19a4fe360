# N820: outage joined two acquisitions

**State.** Fixed.

**Found by.** A model that tested 0.5.0.

**How it showed.** With `nextframenumber 1`, an outage across a boundary put two acquisitions into one run.

**Cause.** Only numbers told acquisitions apart.

**Fix.** After a gap, timestamps that count from after the last frame's capture begin a new acquisition. The tester's case then passed on real processes.

**Test.** `tests/adapters/test_jungfrau_acquisitions.py`.

**Cost.** A stream that falls over 1 s behind exactly at a gap, by more than its own length so far, is split into two runs.

**Later.** A tester broke this fix, and it was replaced: see N1006 and N1011.

**Since then.** The rules that used times of arrival are gone: see [joining by numbers and ids](../jungfrau-joining.md).
