# Calls flickered

**Found by.** A model that had not written the code, in the tests of 0.3.0.

**How it showed.** A call went to undecided and back within a second, for 9 of 54 moves of 1.6 times.

**Cause.** A call stood only while it had odds of 3, against changes that are mostly twofold. One of 1.6 times loses
those odds while it is still several standard errors from none.

**Fix.** A call stands while the change is 0.7 standard errors from none. In virtual time none of 924 twofold changes
was called twice, with an early version of the weights. Changes of 1.6 times and the hand-over to the centre were not
measured. The page's 95% is the level of the test, and stays a constant.

**Test.** `tests/verdicts/test_upsets.py::test_a_call_stands_while_the_change_is_likely_though_no_longer_sure`.

**Cost.** A false call is withdrawn later.
