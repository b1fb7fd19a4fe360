# A move that upset the jet for a moment got a false verdict

**Found by.** A model that had not written the code, in the tests of 0.3.0.

**How it showed.** The hit rate started at half after each move and came back over 1 s. That was called 71% of the time
in a model, and 17 times of 20 on real processes.

**Cause.** The level at a move was an average of the first seconds after it, and nothing allowed for a transient.

**Fix.** Four shapes of upset go through the same Kalman filters as the slices, which gives each kind's likelihood and
height for every jet on the grid. Slices that are plainly upset count less. What is left of the upset becomes the centre
of that kind's error, so errors are mixtures with centres. The indexing rate and the resolution have the same term. No
verdict comes in the first 1.2 s, or 4.5 s after a move that was followed by an early step. Kinds that recent moves made
are expected of the next.

**Test.** `tests/verdicts/test_upsets.py`. The case on real processes passes.

**Cost.** No verdict comes before 1.2 s. A look at an epoch took 2.3 times the processor time in the first version, and
was not measured again. An epoch's evidence packs to about 13 KB, from 10. Checkpoints of 0.3.0 open unchanged.

**What failed.** With upsets expected at 0.005 of their fear, the first epoch's dip was learned as drift, and 13% of
changes behind the dip were late. Learning from the squared chance of an upset left 42% false on a dip of 3 s, since the
drift took the blame at every move; carrying the chance itself gave 5%. The first upset of a shift that holds for over
1.2 s is still called: until it ends its frames are those of a real change, which must be called within 3 s.
`tests/verdicts/test_open_limits.py` shows that.
