# N818: restarted module counted shots twice

**State.** Fixed.

**Found by.** A model that tested 0.5.0.

**How it showed.** One of two modules counted from 1 again, and about 100 shots were stored twice.

**Cause.** With a tie, neither half was stray.

**Fix.** The half whose numbers fell is stray while the other goes on. The tester's case then passed on real processes.

**Test.** `tests/adapters/test_jungfrau_acquisitions.py`.

**Cost.** That half stays masked until the detector pauses for 10 s.

**Later.** A tester broke this fix, and it was replaced: see N1004.

**Since then.** The rules that used times of arrival are gone: see [joining by numbers and ids](../jungfrau-joining.md).
