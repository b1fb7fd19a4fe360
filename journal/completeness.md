# Predicted completeness

## The problem

The only measure of "enough" was a count of indexed frames, which knows nothing of symmetry, resolution or orientation.
The orientations are stored, so the reflections that they meet can be counted. A shift has up to 200 million crystals.

## Where it runs

Only the chosen design was built. The others were ruled out by reasoning.

| Option | Judgement |
|---|---|
| Archive nodes, which hold every outcome | The demo and a replay have none. They lag behind an outage, and would have to work out again which record, tag and version count |
| A new role | Existing cluster files would have to change |
| Brokers count the answers that pass through | Each sees only a part, some twice, and forgets them when it restarts |
| Workers | They keep every core busy with work that verdicts wait for, and reach the ledger only through a broker |
| The ledger chooses crystals, and a broker's child predicts from them | Chosen. Every cluster has brokers, they dial the ledgers already, and any can do the job |

The job is a pure function of at most about 3 MB, so recovery is asking again. It also lets each question bring its own space
group and resolution. The price is that each prediction counts all its crystals anew. It is made only while somebody asks, so an
unwatched cluster pays two small calls a second for each broker and ledger.

The ledger's entries name the outcome that counts by its checksum, and hold the tag, but not the crystals. Those are read from the edge
nodes by ranges of frames, which come in blocks of 64 batches. So the sample has two stages: at least 128 stretches of about a second, and
frames within them. The frames' hash differs from that of the indexing order, since under load only its low keys have outcomes.

## Against the truth

`tests/science/direct_count.py` tries every reflection against the simulator's true lattices, with a flat detector of its own and
gemmi's asymmetric unit. It takes the half-width and the shells from the prediction, which got its crystals from the real indexer.
With six space groups (P1, C2, P43212, P63, H3, I213), at 30, 150 and 600 crystals, the overall figures ran from 10% to 99.9%.

| Largest difference, in points | Overall | In one shell |
|---|---|---|
| No indexing ambiguity | 0.3 | 1.0 |
| With one, where chance chooses each labelling | 0.5 | 2.8 |

The first comparison was off by 2.6 points overall, and by 18 in the last shell. The direct count had used numpy's default 95% quantile for a
crystal's resolution, which lies 0.08 Å lower than that of `science/resolution.py`. So the last shell depends strongly on that definition.
The simulator draws only a crystal's brightest spots, and nothing here predicts which those are.

## Real orientations

| Set | Crystals | Half-width, 1/Å | To | Complete | Multiplicity | Scaled up from the first 64 | With the authors' lattices, and ours of the same frames |
|---|---|---|---|---|---|---|---|
| CPV, I23 | 384 | 0.00019 | 2.17 Å | 94.2% | 4.11 | 94.7%, 4.12 | 88.9%, 88.4% |
| LD91, P43212 | 300 | 0.00029 | 2.68 Å | 93.5% | 4.06 | 93.5%, 4.06 | 93.2%, 93.5% |

Both used CPV's 64 panels, since LD91's file has no geometry. The dashboard's fixed 0.0005 for predicted spots would have made their
multiplicities about twice as high, so the width is measured. The 95% quantile of all peaks pooled gave 0.00047 and 0.00037 for one
simulated sample, because crystals with many peaks decide it. It is now the median of each crystal's own.

## Beam time, and preferred orientation

Completeness as `1 - exp(-multiplicity)` can never level off. Chao's estimate of a ceiling would find one wherever rates differ within a
shell. So the reflections met once and twice give the mean and the spread of the rates of the missing ones, as a gamma distribution.
Meetings are counted by 64 groups of neighbouring crystals, or a crystal that stays for four frames would leave nothing met once.

| Tilt of lysozyme about the beam, each axis | After 100, 2,000 and 32,000 crystals | Outlook at 100 | Crystals asked for at 100, and at 2,000 |
|---|---|---|---|
| 5° | 40%, 50%, 53% | Levelled off | |
| 10° | 57%, 70%, 77% | Levelled off | |
| 20° | 75%, 95%, 99.8% | Rising | 858, 3,053 |

So with a mild preference, the first estimates are too short. None of 140 evenly spread sets of 1 to 1,000 crystals was said to level off.

The model promises too much far ahead: from 2,000 of the crystals at 10°, it gave 88% for all 32,000. A shift's sample would have been
scaled to nearly 100%. A shell that levels off is therefore scaled by a factor of two at most.

## Symmetry

The lattice's full symmetry is right for most proteins, but where it is wrong it says "enough" too early, and the sample may then be gone.
So the lowest is assumed. LD91 then shows 82.6% in place of 93.5%.

Large cells use a coarser lattice of reflections. Steps of 5 or 7 alone, meant to keep screw axes apart, left so few that those on mirror
planes weighed too much, and the figure was 4.4 points low. Any step is now allowed, with at least half a million points.

## Cost

CPU time for 60,000 crystals on 64 panels, one run each, on an AMD Zen 5 core at a load of about 50 on 32 cores:

| Cell | Time | Peak memory |
|---|---|---|
| Lysozyme to 2 Å | 8 s | 0.3 GB |
| 281, 281, 165 Å to 2.5 Å | 21 s | 0.3 GB |
| 900 Å cubic to 2 Å | 43 s | 0.5 GB |

Nothing waits for it, so it was not tuned.

The cost to the ledger was measured on real processes at 600 Hz and 30% hits, with up to 12,000 crystals. The whole cluster shared three cores, on
that machine at a load of about 70. Periods of 15 s with and without a viewer asking took turns. Higher rates and a whole shift were not tried.

| Three periods each | Asking | Not asking |
|---|---|---|
| The ledger's share of a core | 0.35, 0.46, 0.46 | 0.39, 0.48, 0.44 |
| 99th percentile of the edge's age, in s | 0.22, 0.18, 0.25 | 0.20, 0.19, 0.24 |
| The same of the centre's | 0.26, 0.23, 0.29 | 0.24, 0.22, 0.28 |

The first answer took 6 s. With the cores that busy, later ones were up to 23 s old.

## The rules of the prediction

Moved from the manual, as it stood before release 0.5.0.

| `predicted.outlook` | Meaning |
|---|---|
| `enough` | Every shell has reached both targets |
| `rising` | It takes about `crystals_needed` in all, with the detector where it is now. That is null, and no time is given, while it would be over three times the crystals so far and a preferred orientation could double it |
| `levelled_off` | Some shell would take over 30 times the crystals that evenly spread orientations need, so no time is given. The crystals have a preferred orientation, and the support must be tilted; or a mask hides reflections of the first shell |
| `out_of_reach` | Some shell that is not full lies beyond the crystals' resolution, or beyond the detector's edge at its present distance |
| `unknown` | It is not enough, and the prediction has under ten crystals from where the detector now stands. No time is given |

`target_indexed` is the number of indexed frames, of all tags, at which the aim is met. `beam_time_needed_s` is what the
summary gives for that target, so hits that are still shed count as already taken, at the indexing rate of the hutch's sample if the centre has few outcomes. It assumes the latest rate of indexed frames: that of the last 10 s, or of up to five minutes while the rate holds steady. Its interval is that of this rate only, and it is null while the rate may be zero.
The time under the dashboard's coverage is the same sum for a number of frames that you choose.

| Matter | Rule |
|---|---|
| Crystals | Every lattice of the outcome that counts, once. The hutch's sample and transitions are left out |
| Resolution | Each crystal to its own limit |
| Width | The distance from the sphere that holds 95% of a crystal's indexed peaks, as the median of about a hundred crystals |
| Detector | The panels and bad regions of the epoch's geometry, at the epoch's distance. Mask files are not used |
| Photon energy | That of a frame at most 8,192 frames or one second earlier |
| Over 60,000 indexed frames | A fair sample of 30,000 to 60,000, and fewer if they are spread thinly over hours. `crystals_used` says how many. The figures are scaled up from it, but a completeness that has levelled off hardly is |
| A cell over about 80 times the resolution | A regular sample of its reflections |

### Where it runs, and what happens when something fails

Nothing is done unless somebody has asked within 10 s. The active ledger then reads the crystals from the edge nodes, and any
broker fetches them and predicts in a child process. That needs no archive and no setting. The child takes up to 600 MB, and only the
processor time that others leave, so predictions are slow while workers fill the broker's machine.

## On busy edge nodes

In the demo on two cores, `enough` once had no prediction within its 60 s. In the next run the ledger took about 15 s to read the crystals.
It fetched the peaks of 128 frames one after another, trying the nodes in their order, and an edge node that is short of time keeps each reader waiting for 0.1 s.
It now fetches 16 at once, first from the nodes that hold them. With that wait, in virtual time, the first prediction takes 2.7 s in place of 14.5 s.
In the demo, on two cores of an AMD EPYC that also ran other tests, `enough` took 20 s in place of 43 s (one run each). The two changes were not timed apart, and the run of 60 s was not traced.
