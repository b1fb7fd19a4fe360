# Crystals in screened frames count in the yield

Frames that screening took for salt or ice were indexed last, by a path of their own, and their crystals were in no rate
(counts-follow-all-records.md). So the yield read low, and a move that only changed the salt got a verdict. A rule on top withheld some of those calls
(bugs/added-salt-was-called-worse.md). With it, 61% of such moves at 2% hits and all at 10% still got a false call, most often on resolution, which nobody had
suspected: the hidden crystals are the weak ones.

## The rule

Screened frames are sampled in the same hash order as hits, with the same tickets, at the centre and at the hutch. They are estimated apart:

    yield = hit rate x indexing rate + screened frames per frame x share of those with a lattice

The separate path and the rule on top are deleted. Without screened frames, every figure is as before.

| Option | Outcome |
|---|---|
| One population, estimated as one | Not built. Ice would move both factors of the yield, so a storm would count twice as wander, be told as a step of the jet, and teach the shift that the jet is rough |
| Recovered crystals in the hit rate too | Not built. The hit rate would wait for an indexer, and still lack the hidden crystals that do not index |
| The yield of the hits times a factor | Fails when salt hides nearly all. Kept only for the contrast of two tags, whose estimator is a ratio |
| **One order, two estimates, and their sum** | Chosen |

Hit rate and indexing rate stay those of the frames that pass. A call on either must hold whatever the screen did. The hit rate gives way by twice the change that the
recovered crystals show, since hidden ones may index half as often. The indexing rate gives way by that change once. Without a cell nothing can overrule the screen,
so screened frames are left out of the tallies.
