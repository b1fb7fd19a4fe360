# N3042: a threshold that made hits of noise raised no condition

**State.** Fixed.

**Found by.** A model, in an earlier round.

**How it showed.** Every frame was a hit, none was indexed, and nothing needed attention.

**Cause.** No condition looked for too many hits.

**Fix.** The condition `false_hits`. The ledger warns if most hits have fewer peaks than the default threshold and do
not index. Noise that passes the default threshold is known by nearly every frame being a hit that does not index. The
indexing rate alone would not do: the lowest threshold allowed makes hits of only a fifth of the blanks, and many sound
samples index no better than that mixture.

**Test.** `tests/ledger/test_weak_hits.py`, and `tests/api/test_conditions.py`,
`test_a_threshold_that_makes_hits_of_noise_needs_attention`.

**Cost.** With `min_peaks` under 12, each result of an open epoch takes a pass over its last ten seconds.
