# A comparison of distant epochs must hold on both routes

## The problem

`compare` took the more exact of two routes, less a trend. A setting that broke up in between was then read as fading, and fading as a loss ([N495](bugs/N495-fading-stays-hid-a-step-in-between.md)).
Both give the same frames, so no choice can be right. Beyond 12 moves, the straight route was believed alone.

## Options

| Option | Result |
|---|---|
| Each route must make the call by itself | Not built. The errors of a few dozen moves, or one trial in between, would hide any change |
| The errors of the more exact route, with limits that reach the other's value | Passed both known cases, but a jet that faded over 20 or 200 stays was still `worse`. Levels are averages that lie a little inside each stay, so every move gets a share of the fading |
| **The same, and the limits also reach the sum of the clear jumps alone** | Taken. Running totals make any route cost the same, so the limit of 12 went |
| Let the unclear jumps bring in the less exact route's error too | Noise counted twice, and a sharper setting 30 moves away was no longer the best |
| Name no best setting if any rival is undecided | Not built. Two equal settings on a wandering jet are undecided for good |
| **Name none if an undecided rival is ahead along the moves** | Taken |

`benchmarks.verdicts.far_apart --seed 5 --shifts 24`, for 0.4.0 and then for the rule of the fourth row with that of the last:

| Jet | False | Twofold called | Wrong best | No best |
|---|---|---|---|---|
| 10% over 0.5 s | 0; 0 | 89%; 74% | 0; 0 | 0; 0 |
| 16% over 29 s | 0; 0 | 11%; 12% | 0; 0 | 0; 0 |
| The same, with steps | 1.0%; 0.3% | 8%; 8% | 8%; 0 | 0; 12% |
| 38% over 18 s | 0; 0 | 1%; 1% | 0; 0 | 0; 8% |
| 40% a minute, at random | 0; 0 | 3%; 3% | 12%; 0 | 0; 21% |

## Cost

A true gain that fading has hidden is undecided, and a setting that broke up can leave no best setting. Ranking 400 stays took 7 ms in place of 3, before only the yield's totals were read.
