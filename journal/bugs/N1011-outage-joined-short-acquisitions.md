# N1011: an outage joined two short acquisitions

**State.** Fixed.

**Rank.** 1

**Found by.** A model that tested the first fixes of this round.

**How it showed.** Two acquisitions that began under 1 s apart were one run.

**Cause.** Timestamps had to count from 1 s later.

**Fix.** Since the pace now rules out a backlog (N1006), 0.3 s is enough.

**Test.** `tests/adapters/test_jungfrau_acquisitions.py`.

**Cost.** None. Starts that are closer still, with the same numbers and an outage across them, cannot be told from jitter.

**Since then.** The rules that used times of arrival are gone: see [joining by numbers and ids](../jungfrau-joining.md).
