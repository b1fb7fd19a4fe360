# N3210: "Not enough" while most crystals only waited to be merged

**State.** Fixed.

**Found by.** A model that used the page in a real browser.

**How it showed.** After four minutes, the first answer rested on 4% of the crystals.

**Cause.** Any merged figures that fell short decided the answer.

**Fix.** While the orientations would do and over a tenth of the indexed frames wait, the answer is "Not known yet", with their number.

**Test.** `test_nothing_is_called_too_little_while_most_crystals_wait_to_be_merged`. `tests/api/test_dashboard_choices.py` shows that answer in a browser, without a real merge behind it.

**Cost.** None.
