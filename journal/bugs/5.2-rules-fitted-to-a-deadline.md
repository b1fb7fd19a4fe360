# Rough and flickering jets got false verdicts

**Found by.** A model that had not written the code, in the tests of 0.3.0.

**How it showed.** Hits that came and went in stretches of 0.1 s gave 19 to 26%, and a first move that left the jet
rough and slow gave 18%.

**Cause.** Fears faded with time to meet a deadline of 1.5 s, two further risks were taken at that deadline, yield had
odds of 6 without any fear, and the odds of the four metrics added up to 12%.

**Fix.** All of that is gone. Fears are constants, and the odds add up to 5%. A call tests only the value 1, against
changes that are mostly twofold. Limits come from a search that favours no size.

We recorded every look of 17 cases for the hit rate alone, with each kind of upset and roughening kept apart, and
searched for the weights offline. The weight of an upset that holds for 2 s came out large, because it also covers the
first swing of a slow, rough jet. The figures in docs/reference/verdicts.md are from another seed.

**Test.** `tests/verdicts/test_upsets.py`. The flickering case on real processes gave 0 of 70.

**Cost.** A twofold change takes a median of 1.4 s, from 0.6. One of 1.5 times on 10% over 0.5 s takes about 10 s, from
1.6. On 38% over 18 s, about 90% are called within 2 s, from 99%.

**What failed.** The first roughening and the deadline of 3 s lie on one frontier, and we reached 5.0% with 1.4% late,
so neither has slack. These were tried on the recorded looks, or in sweeps:

| Attempt | Result |
|---|---|
| The same fears on a drifting jet | 21 to 48% of twofold changes there were not called in 5 s. So slow fears shrink with the drift, and a first roughening of such a jet is not covered |
| A fear that grows after 3 s, fifteenfold | 3.3% false for 4.4%, but 62% of changes of 1.5 times were never called, for 25% |
| No verdict before 1.5 s | 4.3% for 4.4% |
| Prior weights of 0.4 and 0.15 on wander of 2 and 4 s | 6.6% late on the drifting jet for 10%, but 5.4% false on 30% over 3 s. We took 1 and 0.4 |
| One search for both the call and the limits | Limits of ±70% on a steady jet, and no `same` |
| Nearly all weight on a twofold change | Tenfold changes after a short stay were never called |

Not tried: centring each jet's error on its own filter's level, which should tell a rough jet from a calm one a little
sooner.

Yield follows a twofold change of the indexing rate late, since it must rule out an upset that hides a rise of the hits.
Without those fears, once a factor has been called, 29 of 30 were called within 2 s, for 16. But twice the hits at the
same yield, behind a first dip of 3 s, then got a false verdict on yield 24 times of 40, for 2. So the fears stay.
