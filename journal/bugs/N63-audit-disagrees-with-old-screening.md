# N63: `audit` disagrees with a sound folder of 0.3.0

**Found by** a model, testing the new fixes against 0.3.0.

**How it showed.** 0.3.0 replayed crystals, salt and frames with knots on two streaks. This release's `audit` of the folder then said that 26 hits
were published and only 17 stored. With ice in place of the streaks it agreed.

**Cause.** Screening is a function of the stored row, and that function had changed: it tries two lines (7.13) and longer cell edges (7.12).

**Fix.** The reducer sets the row flag `FULL_TRIAL` along with `ARTEFACTS`. A row with only the second is screened as 0.3.0 did.

**Test.** `tests/science/test_screens.py::test_a_row_of_the_release_before_keeps_the_finding_that_its_results_rest_on`.

**Cost.** The last free bit of a row's flags. Experiments of 0.3.0 keep their counts, those that were wrong included. A row without `ARTEFACTS` is tried with
the longer edges whichever release wrote it. That matters only for plain ice, and changed none of 54,000 made-up frames of it.
