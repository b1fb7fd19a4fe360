# N1411: the queue of a restarted module counted shots twice

**State.** Fixed.

**Rank.** 2

**Found by.** A model, with the seeded test of the joiner and three faults.

**How it showed.** In 6 of 1,000 stories, one of two modules restarted and was then held up for two acquisitions or more. All but the first were counted again.

**Cause.** One acquisition of strays stood for all that the other half had sent meanwhile.

**Fix.** It does not if the next comes on its heels, as in a queue (`Stretch.has_new_shots`).

**Test.** `test_nor_after_three_faults` in `tests/adapters/test_jungfrau_faults.py` has those seeds, which failed before. None of 1,000 stories each with one, two and three faults now doubles a shot. It was not run on real processes.

**Cost.** None.

**Since then.** The rules that used times of arrival are gone: see [joining by numbers and ids](../jungfrau-joining.md).
