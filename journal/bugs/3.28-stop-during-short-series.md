# A stop during short series took a minute

**Found by.** A model that had not written the code, in the outside tests of 0.3.0.

**How it showed.** It took 61 s, and reported a loss that had not happened.

**Cause.** Every new series put the socket in doubt for 0.25 s.

**Fix.** A punctual stream stays so over a short break (3.1).

**Test.** `tests/adapters/test_dectris_lateness.py`.

**Cost.** None.
