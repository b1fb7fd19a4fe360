# A trickle made a result fresh

**Found by.** A model that had not written the code, in the outside tests of 0.3.0.

**How it showed.** With nine of ten lanes dead, 78 of 462 results were fresh.

**Cause.** At the start of each window, "most of a slice" was measured against the few frames captured in that window.

**Fix.** It is measured against a whole slice, unless the run is shorter.

**Test.** `tests/ledger/test_freshness.py`.

**Cost.** The age may be 25 ms higher at the start of a window.
