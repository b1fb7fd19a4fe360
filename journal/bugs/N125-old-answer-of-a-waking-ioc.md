# One old answer of a waking IOC was believed for the rest of a series

**Found by.** A model that tested the connectors on real processes, and had not written them.

**How it showed.** The IOC of `counter_pv` was paused across an arming. 995 frames then counted under the wrong setting.

**Cause.** Its first answer was still the count of the series before. The wait for the PV's lag had run from the series' listing, while the IOC was silent.

**Fix.** For one lag after its first answer, the PV counts as still silent.

**Test.** `test_the_first_answers_of_an_ioc_that_wakes_are_not_believed` in `tests/control/test_counter_pv_series.py`.

**Cost.** After a silence of the IOC, the PV is believed again only once a punctual image has come.
