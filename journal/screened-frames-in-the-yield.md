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

## Figures

`python -m benchmarks.verdicts.salt`, in virtual time on an AMD EPYC: 10 kHz, stays of 10 s, 72 moves a case. Salt hides two crystals in five. Ice lights up 40% of
the blanks, which at 2% hits is twenty frames of ice for each hit. Times are the yield's, median / 95th percentile. So few moves give only a rough tail.

| Case | Before | After |
|---|---|---|
| Salt comes and goes, 2% and 10% hits: moves with a false call | 61%, 100% | None, none |
| The same: stays whose yield interval always held the truth | 69%, 56% | All, all |
| Ice comes and goes: moves with a false call | Not run | None, none |
| Twofold change, clean, 2% and 10% | Not run | 2.3 / 4.7 s, 2.0 / 4.7 s |
| Twofold change under salt | Not run | 2.6 / 6.4 s, 2.0 / 4.7 s |
| Twofold change under ice | 2.2 / 4.7 s, 2.0 / 2.9 s | 3.0 / 10.0 s, 2.2 / 4.7 s |

With the link down, and with an expensive indexer, none of 48 moves of salt at 10% had a false call either.

The storm's delay is the price. Only indexing shows that ice holds no crystals: after n failures, about 6 / n of it still may. How densely to sample it, at 2% hits, 48 moves:

| Hits are sampled this many times as densely | With the centre | With the link down |
|---|---|---|
| 1 | 3.4 s / not within the stay | 5.4 s / not within the stay |
| **4** | 3.2 / 10.0 s | 3.9 / 8.7 s |
| 16 | 3.1 / 7.4 s | 4.7 / 8.7 s |

The model charges a frame of ice like any failed hit. With a large cell it costs more.

On real processes, 160 replayed frames (120 weak plates with salt, 40 of salt alone) gave 100 indexed and a yield of 0.625. Hit rate times indexing rate, the old
figure, is 0.475. A drill with salt in 40% of its frames called both twofold changes and neither move of the salt, but its screen hid next to no crystals, since the simulator has no plates.

A test had passed for the wrong reason. It wanted a fall to 0.64 called at 120 hits a second, which happens without any salt only from 0.60. The old yield read 0.60.
It now has a true fall to 0.60, in both directions.

## Plates that are not found at all

| Spots of a plate, about 280 of each | Indexed alone | Beside 30 random peaks | Beside 30 of salt | Neither passed nor indexed |
|---|---|---|---|---|
| 15 | 100% | 97% | 86% | 7% |
| 18 | 100% | 100% | 99% | 0 |
| 20 | 100% | 100% | 100% | 0 |

No frame is lost on its way: the indexer sees these and fails, with two peaks in three being strays. The manual states that as its limit. A further search among the
innermost 16 peaks might find them. It was not tried, since every failing hit would pay for it, and the thresholds against false lattices would have to be measured again.
