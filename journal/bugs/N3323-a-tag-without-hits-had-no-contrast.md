# N3323: a tag without any hit had no contrast

**State.** Fixed.

**Found by.** A model that tested the clients on real processes.

**How it showed.** A laser left no hit, against 1,041 crystals without it. The final contrast was `undecided`, and had no ratio of yields.

**Cause.** A count of 0 stood for half an event, with as wide a limit above as below. A yield needed an indexing rate, which such a tag never has.

**Fix.** The limit above none is Poisson's. The missing indexing rate may be anything up to 1.

**Test.** `tests/verdicts/test_contrast.py::test_a_tag_without_any_hit_has_the_lower_hit_rate_and_yield`.

**Cost.** None.
