# N3561: lost pixels dated an outage from the start of its epoch

**State.** Fixed.

**Found by.** A model that read the fix of N3182.

**How it showed.** Only in virtual time: an outage was said to have begun 100 s before its cause. One run on real
processes, in which a narrow network cost 18 hits their pixels, gave the right time without the fix.

**Cause.** `gaps.py` placed lost pixels at the newest frame, but gave them the time of the epoch's first. An outage that
was still going on took that time over.

**Fix.** They get the time of their place, like any other gap.

**Test.** `tests/api/test_losses.py`, `test_an_outage_that_costs_pixels_is_not_dated_from_the_start_of_its_epoch`.

**Cost.** Pixels that were lost while no API process ran are dated by the epoch's newest frame, which may be too late.
