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

## The rule and its figures

Moved from the manual, as it stood before release 0.5.0.

`beamloop compare A B` has two routes: straight across the gap, or along the jumps at the moves in between, however many. They differ by what happened within the stays in between,
which may be the jet's own doing or may have ended with those settings. So a change is called only if both routes agree on it. On a drifting jet they seldom do: visit the two settings one after the other, or use a trial.

The best setting is the one whose yield has the highest lower limit, among those that no other beats in such a comparison. One
setting beats another by a `better` yield, or by being sharper with about the same yield. The dashboard, the summary and the report all
use this rule, and every setting competes, however long the shift. No setting is named while the moves put an undecided rival ahead of that one, by the margin
and a standard error: the leader may then owe its yield to a jet that has faded since.

`python -m benchmarks.verdicts.far_apart --seed 918377` compares all pairs of 20 stays, in 40 shifts with one twofold change each:

| Jet | Equal pairs called | Twofold pairs called | Wrong best | No best |
|---|---|---|---|---|
| 10% over 0.5 s | 0 | 74% | 0 | 0 |
| 16% over 29 s; with steps | 0; 0.2% | 12%; 10% | 0 | 2%; 12% |
| 38% over 18 s | 0.1% | 1% | 0 | 15% |
