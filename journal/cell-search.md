# Finding the cell

A cluster could not start without a cell, and a second crystal form got a warning but no name. The aim was the right Bravais lattice and edges within 1% from
100 hits, in 5 s on 8 cores, and no cell from peaks without a lattice.

## The design

One still says little about lengths along the beam, and 40 peaks fit many wrong lattices. So single frames only guess, and the known-cell indexer, which
already weighs evidence and costs about a millisecond, tests each guess on other frames. The vector search is the indexer's own ring scan over a ball in place of a shell.
We did not build a search over all frames at once, such as fitting a cell to the virtual powder pattern: protein rings overlap too soon.

| Step | Result on `benchmarks.science.cell_search` |
|---|---|
| First version: 80 peaks in every shell, and the smallest of the cells that explain about the most peaks | Right for all three real sets and 36 of 36 single forms, in 18 to 31 s of CPU |
| Far shells take only the innermost 24 to 50 peaks; short vectors are preferred; evidence falls with the volume | 7 to 15 s |
| Half of the vectors must lie outside the plane of the best two | Before it, 2 of 56 were wrong, both with two short edges and a long one. The wrong lattice shared a plane with the true one and indexed 65 frames. None since |
| Bases are made right-handed, and a guess must fit more peaks than chance does | 2.0 to 2.4 s on a busy machine. A negative determinant had made us pick the *largest* cell of each frame, and guesses never agreed, so all 24 frames were always tried. The answers were right anyway, which hid it. These two were not timed apart |
| A good cell beats a far larger one with up to three times its evidence | Two forms: from 8 of 10 right to 29 of 30. A sixfold supercell of one form had indexed the other by chance. The one miss gave only the commoner form |

## A wrong beam centre

At the start of a beam time the geometry is unknown too. Two things failed before the present way:

- **Searching only in stills that are seen from one of their own peaks** ([geometry-refinement.md](geometry-refinement.md)) found the lattice, but usually with too
  low a symmetry: cubic came out as rhombohedral, tetragonal as monoclinic with 90.4 degrees. Each crystal takes the labelling of its axes that best fits the trial cell,
  so any distortion in the data confirms the trial's own asymmetry. The mean does not average it away.
- **Searching the stills as they lie, and turning them only if that fails**, gave supercells for 23 of 36 lattices with the centre 10 pixels off. A shifted lattice fits a
  supercell well, so the first search does not fail.

Now a guess has a free origin, and is tested on each frame as it lies or else turned. That rough cell goes to the geometry estimate, and symmetry is decided only
after the correction. With the centre 10 pixels and the distance 2% off, 51 of 51 sets of 100 hits were right. The two thaumatin frames alone then give no cell.

## Limits

- The same labelling bias is why a strain under 0.7% counts as symmetry, [unless nearly every crystal shows it](bugs/7-nearly-symmetric-cells.md). Otherwise a lattice within about 0.5% or 0.3 degrees of a higher one is reported as the higher one.
- A lattice is not a space group: tetragonal P says nothing about screw axes or the Laue class.
- Edges from 10 to 420 angstrom are sought. Those over 200 were not in the benchmark.

## When a cell is offered

Moved from the manual, as it stood before release 0.5.0.

| Warning | Meaning | On offer |
|---|---|---|
| `distance or cell` | The edges come out over 0.5% off, and a wrong distance would do the same. Few hits, or peaks only at small angles, cannot tell which | Nothing |
| `cell` | The edges are over 1% off and the distance is not the cause. Or the given cell indexes under a tenth of the hits, and another over twice as many | In the second case, that cell |

| Until a cell is accepted | |
|---|---|
| Verdicts | Are on hit rate: "More hits; no yield without a cell". `steer --wait` and `wait_for_verdict` wait for that. Trials are refused |
| Yield, indexing rate, resolution, the best setting | Are absent, not zero |
| Hits | Are saved, archived and exported as always, without lattices. They count as shed, and raise no alarm |
| Epochs | Become `final` once every frame is included or missing |

Accepting the cell indexes the sample's earlier epochs too. Peaks without a lattice get no cell. What is found is a Bravais lattice with edges of 10 to 420 Å, and not a space
group. A lattice within about 0.5% or 0.3° of a higher symmetry is given as the higher one, unless 25 or more crystals in varied orientations nearly all show the difference.
Sharp peaks to 2 Å show 0.25% or 0.2° (`science/nearly_symmetric_cells::an_asymmetry_that_no_single_crystal_shows_is_kept`). With two forms the commoner is offered: to use the other, save it and
run `beamloop reindex --cell FILE`.

No cell is offered unless it indexes two fifths of the hits that show a lattice, or all forms together two thirds. So a long edge that is always near the beam,
as in plates on a chip, may give no cell while the hits have few and rough peaks. Give the cell of such a sample, or tilt the chip.
