# Connecting the geometry estimate and the cell search to a running cluster

[The estimate](geometry-refinement.md) and [the search](cell-search.md) take 1 to 10 s of CPU. They had to run unasked and without the link, and delay no verdict.

## Where the analysis runs

| Option | Why it was or was not taken |
|---|---|
| A worker | Not built. It needs the link, and a beam time may well begin without it |
| Each API process | Not built. Every process would repeat the work and offer slightly different numbers, and nothing would be stored. The warning that blamed a second form is the ledger's, so it could not have been put right from there |
| **A child of the publishing ledger** | The ledger already has the scattering vectors of recent hits, and knows which show ice. The advice becomes a field of the result, so it is committed, survives a failover, and reaches every viewer with no new route |

The child runs under `SCHED_IDLE`, which any other process preempts at once. The price is that a full machine gives no advice. So the ledger keeps its own
warning about foreign lattices for when there is none. It lists the beam centre first, and is held back for 10 s where under a quarter of the hits index.

The ledger keeps vectors and not pixel positions. Each hit's vectors lie on its own Ewald sphere, which gives its wavelength, and `Geometry.pixels` then gives the positions back.

## An offer is a shift, with the name of what it was measured on

Sending the corrected geometry's text would put up to 100 KB in every result. It could also be applied after somebody else's correction, and undo it. A check in the
API cannot prevent that, since only the agent orders commands. So the offer is three numbers and a digest of the geometry, distance, sample and cell, and the agent compares
that digest in the commit that applies it.

## Epochs without a cell

| Option | Why it was or was not taken |
|---|---|
| Answer each hit with a failure | Not built. It would store a yield of zero that every reader had to hide, and would need the link |
| Leave the epoch `closed` | Not built. Such epochs would hold the ledger's few places for backfill, and a script that waits for `final` would wait for ever |
| **Leave the hits shed, and let the epoch become `final`** | Nothing false is stored, and accepting a cell is an ordinary new indexing version |

**A wrong guess.** We thought that with no outcomes there could be no yield. But a slice without hits has a known yield of zero, so the first run on real processes published
0% with an interval up to 98%. The figures are now withheld for such an epoch.

## What it costs a verdict

One drill at 3 kHz with three changes ran alternately with and without the advisor, three times each, on four Zen 5 cores of a machine with a load of 60 to 90.

| | With | Without |
|---|---|---|
| Seconds to the yield's verdict on the two clear changes | 0.15 to 0.32 | 0.17 to 0.28 |
| The same on clumps | 0.76 to 0.95 | 0.67 to 1.16 |
| Capture to viewer, p99 in seconds | 0.21 to 0.24 | 0.20 to 0.29 |

That shows no cost, but is too noisy to rule out a small one. The highest frame rate was not measured: nothing was added to the path of a frame.

## Trials on real data

The 302 peak lists of the CPV stream were drawn as spots on frames of its 64-panel geometry, with each frame's own distance and energy in the file's header, and replayed.

| Geometry | Cell | Indexed of 299 hits | Advice |
|---|---|---|---|
| The authors' | Given | 287 | Not waited for |
| The authors' | None | 287 | Cubic I, 105.42 Å against the given 106.1. Centre 0.21 pixels and distance 0.20 mm off: no correction |
| 15 pixels and 2 mm off | Given | 38 | 15.1 pixels and 1.80 mm; 190 of 200 would index |
| 15 pixels and 2 mm off | None | 286 | Cubic I, 105.68 Å, with that correction |

The two thaumatin hits give tetragonal P, 58.45 and 152.97 Å, at the header's distance. DIALS gives 58.5 and 152.4 Å there, and the reference is 57.8 and 150.0 Å.

They were first offered a distance 2.95 ± 0.34 mm nearer, although by themselves they give 5.0 ± 0.4 and 2.6 ± 0.2 mm. In sets of two to six real crystals, the
distance scatters 1.3 to 2.3 times as much as its standard error says. So unless more hits index at the new distance, two or three crystals now need
22 standard errors and four need 10, where 7 sufficed. These are the offers of a distance from pairs of crystals:

| Rule | Right distance: CPV (of 121); LD91 (of 140) | 3% off: the same |
|---|---|---|
| 7 standard errors | 0; 2 | 121; 139 |
| **22** | 0; 0 | 114; 75 |
| 318, which is Student's limit for a pair | 0; 0 | 2; 1 |

## Noticing a jump

Advice was measured again only every five minutes, so it stayed wrong for that long after the beam had jumped ([N2003](bugs/N2003-advice-missed-a-jump-of-the-beam.md)). Only the last option was built.

| Option | Why it was or was not taken |
|---|---|
| The whole analysis every few seconds | It takes 1 to 10 s of CPU. And 200 hits that span a jump are of two geometries |
| Small samples only | A second form of 6% shows in 200 hits, and not in 30 |
| Analyse again when the indexing rate falls | It needs the compute centre, and misses a jump that is too small to stop indexing |
| **Check the standing advice on the newest 16 to 30 hits** | It indexes them once at the known position, and fits that position. It needs no link, and finds a jump of one pixel |

A failed check keeps only the newer half of its hits, since the jump may lie among them, and the sample grows from there as in a new epoch. A false alarm so costs only a few seconds with a small sample.
On real processes at 48 hits a second, on a busy machine, checks took 1.9% of a core, and three jumps of 6 pixels got their offers after 1.6, 3.8 and 3.2 s.

**A wrong first design.** Checks were paid from the analyses' budget, and a new epoch had none until its own first analysis. Reading the arithmetic again showed that a shift with many moves spends that budget,
after which one analysis of 3 s holds up everything for a minute. Checks now have their own 2%, a new epoch checks the advice that it has taken over, and a failed check may overdraw the budget.

An epoch has one geometry, so a correction after a jump must spoil one side of it. The offer leaves that epoch alone, because the time before a jump may be hours and the time after it is seconds.
It says so by naming only the next epoch. A new field would have been plainer, but `Reindex` refuses unknown fields and stands in every result, so an older API could not have read those during an upgrade.
