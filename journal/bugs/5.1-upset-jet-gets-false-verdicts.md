# A move that upset the jet for a moment got a false verdict

**Found by.** A model that had not written the code, in the tests of 0.3.0.

**How it showed.** The hit rate started at half after each move and came back over 1 s. That was called 71% of the time
in a model, and 17 times of 20 on real processes.

**Cause.** The level at a move was an average of the first seconds after it, and nothing allowed for a transient.

**Fix.** Four shapes of upset go through the same Kalman filters as the slices, which gives each kind's likelihood and
height for every jet on the grid. Slices that are plainly upset count less. What is left of the upset becomes the centre
of that kind's error, so errors are mixtures with centres. The indexing rate and the resolution have the same term. No
verdict comes in the first 1.2 s. Kinds that recent moves made
are expected of the next.

**Test.** `tests/verdicts/test_upsets.py`. The case on real processes passes.

**Cost.** No verdict comes before 1.2 s. A look at an epoch took 2.3 times the processor time in the first version, and
was not measured again. An epoch's evidence packs to about 13 KB, from 10. Checkpoints of 0.3.0 open unchanged.

**What failed.** With upsets expected at 0.005 of their fear, the first epoch's dip was learned as drift, and 13% of
changes behind the dip were late. Learning from the squared chance of an upset left 42% false on a dip of 3 s, since the
drift took the blame at every move; carrying the chance itself gave 5%. The first upset of a shift that holds for over
1.2 s is still called: until it ends its frames are those of a real change, which must be called within 3 s.
`tests/verdicts/test_open_limits.py` shows that.

## Four jets that still broke the 5%

**Found by.** The model that made the first fix, in sweeps of 100 to 200 moves.

**How it showed.** The first dip of a shift that came back over 3 s was called 26% of the time, and the first roughening
of a drifting jet 12%. That dip at every move gave 6.0%, and 20% over 4 s afresh 5.4%.

**Cause.** A slow upset was feared at 0.005 of the weight of none, so 1.2 s of a low level outweighed it. And all slow
fears were switched off on a jet that drifts, which the last three jets are or look like.

**Fix.** Slow upsets of a moderate height weigh about as much as no upset. A rough jet is feared alike on every jet, and
upsets are expected alike, so that they are learned before drift takes the blame. Fears of several moves add up and do
not multiply, and the limits of a change take them by their share of the weight. We recorded 7,000 moves' looks and
searched the weights offline. The first choice gave 5.0%, 5.3% and 4.4% on 1,000 fresh moves of the three hardest jets,
so we raised the fears by half, and measured on another seed: 2.3%, 3.2% and 2.4%.

**Test.** `tests/verdicts/test_upsets.py`. The case on real processes gave 0 of 20.

**Cost.** A twofold change on a calm jet takes a median of 2.0 s, from 1.4, and 5% take over 3 s, from 1.4% over 3.1 s. On the drifting
jet 18% are later than 5 s, from 11%. So the targets of 99% in 3 s and 90% in 5 s are missed. The observer of
`benchmarks.verdicts.observer` does better, so a better rule may exist.

**What failed.** These are on the recorded looks, with the false share held near 4%.

| Attempt | Result |
|---|---|
| Searching all weights for the deadline of 3 s alone | 3.6% late at best, and then 65% later than 2 s |
| No verdict before 2.7 s | The roughening alone still left 5% late |
| Fearing slow upsets on a drifting jet too, at a fifth | 22% later than 5 s there, for 13% |
| Less weight on a drifting jet that stays as it was | 10.5% later than 5 s at best, and the odds no longer bound its error |
