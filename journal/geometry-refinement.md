# Measuring the beam centre and the distance

On the real CPV peaks, a centre 4 pixels off left 85% indexed and 8 pixels left 4%. A distance 3% off shrank the cell without a word. Refining against
indexed crystals is standard, but it needs some, so the hard part is to start when nothing indexes.

## Finding the centre roughly

| Option | Why it was or was not taken |
|---|---|
| Sharpen the virtual powder pattern | Not built. Protein rings overlap beyond the first few orders, and 200 hits put few peaks there |
| Index a few hits on a grid of centres | Not built. The indexer bears about a quarter of the lattice spacing, which is 1 pixel on a coarse detector. By estimate, 15 pixels then take 1,000 grid points, each paying for failed searches |
| **Index each hit as seen from one of its own peaks** | A diffracted ray can be taken as the incident one, and a wrong centre turns all rays alike to first order. So the unchanged indexer finds the lattice with no grid, and the lattice predicts where the beam may be. Crystals vote |

The first order fails beyond about 0.03 rad, and the indexer's cell tolerance beyond 2.5% of distance, so there is still a coarse grid of starts. It is
walked from the middle, and the first start usually ends it. With the distance 7% off, a few lucky crystals agreed on the centre at a start whose
distance indexed nothing, so the voters now also give the distance at which they have the given volume.

**A wrong guess.** We first searched only if under 15% of the hits indexed, thinking that a wrong centre indexes nothing. But a centre that is off by
about one lattice spacing indexes 15 to 50% of them, with every index off by one, and the fit converges there happily. On CPV the offered centre was then
18 pixels wrong in most trials with errors up to 15 pixels. With the vote always taken unless 80% index, and the better of the two fits kept, the worst
of 200 trials was 0.22 pixels.

## Telling the distance from the cell

At small angles the two are one unknown. They differ in the depth of the Ewald sphere: a distance that is 1% off, with the cell scaled to match, leaves a 1% strain along
the beam. No shared cell can have that in every orientation. So the fit leaves the cell free, and the distance never leans on the given one. Its
standard error was 0.006 to 0.02% with 200 hits. The answer says "distance or cell" only when the cell is off and the error of the distance covers that.

## When to offer a correction

Statistical errors are tiny, 0.005 pixels, so nearly every real geometry is "significantly" wrong. The authors' CPV geometry is 0.22 pixels and 0.2% from
our optimum, and the same frames index at both. So a correction must also exceed 0.4 pixels or 0.5%. None of 100 right geometries was offered one.
Made-up peaks show a bias of the distance of 0.03%, about twice its standard error. We did not find its cause, and it lies far below that threshold.

## Which epochs an offer corrects, and when advice runs

Moved from the manual, as it stood before release 0.5.0.

| An earlier epoch | Is corrected if |
|---|---|
| That has advice of its own | That asks for the same cell, and for a shift of which the offer makes at least half |
| That has none, as when it was short or another ledger published it | No geometry, distance, sample or cell has changed since, all epochs in between are corrected, and it does not index well as it is |
| Of the same sample, without a cell | A cell is offered |

`offer.epochs` lists the newest 1,000 steady ones. `offer.stretches` has the first and last of each run of older ones, up to 200 runs and 20,000 epochs in all. To correct others, name them to `beamloop reindex`. Nothing is offered unless it indexes more of the sample.

An offer names the geometry, distance, sample and cell that it was measured on. The agent rejects it unless the current epoch has all four, so it never applies
twice, nor after any of them has changed.

| | |
|---|---|
| Where | In one child process of the ledger that publishes, at idle priority, with about 300 MB of memory. It needs neither the link nor the compute centre. On a machine with no idle time, advice comes late |
| On what | The epoch's newest 200 hits that show neither ice nor salt |
| When | From 2 s into a steady epoch: at 25 hits, whenever they have tripled, at 200, and then every 5 minutes. With fewer hits, once frames stop. Meanwhile the epoch shows the last advice that still applies |
| Cost | At most 5% of one core over a shift, after a first 2 minutes of CPU time. Beyond that the newest epoch goes first, and any but the last 16 are passed over. A search for cells is repeated only after 5 minutes, or with twice the hits |
