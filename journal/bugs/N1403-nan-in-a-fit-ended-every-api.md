# N1403: NaN in a fit ended every API

**State.** Fixed.

**Rank.** 3

**Found by** a model, by reading. No fit is known to give one, so the test plants it.

**How it showed.** A NaN in a tune's curves was stored as null, which no API process could read.

**Cause.** Nothing checked what was stored.

**Fix.** The tune checks that its record can be read back, and otherwise ends as failed.

**Test.** `tests/api/test_tune_endings.py::test_a_fit_that_is_not_a_number_ends_the_tune_and_not_its_process`

**Cost.** A few encodings of the record for each reading.
