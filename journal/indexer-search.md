# How the indexer searches, and when it believes itself

## The problem

Yield needs every sampled hit indexed, so the cost of a hit sets how many cores a verdict takes. The design's trial
(score directions at the given length, turn the rest of the cell about the best, trim outliers) was quick, but it failed
on the thaumatin frames, whose given cell is 1.4% off, and on weak patterns from large centred cells.

The arithmetic shows why. A 150 A edge that is 1.4% off moves `q . v` by 0.6 of a turn at 3.3 A. No search over
orientations alone survives that, and a weak pattern has too few low-resolution peaks to retreat to.

## Options

| Option | Outcome |
|---|---|
| Match pairs of peaks to pairs of reflections | Not built. Estimated at 1,200 guesses a pair for a 600,000 A^3 cell that is 2% off, each still needing its own cell refinement, and four pairs in nine are good when a third of the peaks are spurious |
| Search every vector's length as well as its direction | Chosen. About 180,000 trial points for a 129 A vector, which is affordable only if a trial is very cheap |

A trial point times a peak, in 16-bit integers whose overflow does the rounding, on one AMD EPYC core with AVX-512:

| Inner loop | Ring of 64 points | 192 | 640 |
|---|---|---|---|
| One peak a pass | 7 a nanosecond | 14 | 19 |
| Four peaks a pass (kept) | 20 | 42 | 52 |

So that shell costs about 0.1 ms for 24 peaks. Both the shell and the cone for the second vector are made of rings, so one
kernel and one table of sines serve both, and no grid is stored.

## No tolerances: evidence

Peak errors run from 1e-4 per angstrom (LD91) to 2e-3 (the mosaic thaumatin crystal), so a fixed window on `hkl` is
either deaf or gullible. The fit learns the error widths from the frame, and accepts on a Bayes factor against "no
lattice", which pays for the search by itself. At the first try it accepted 0 of 900 evenly scattered lists, and got
242 of 243 CPV frames.

It was wrong to think that this was enough. The factor assumes independent, evenly spread peaks. Lists accepted, of
300 each, against the cells of lysozyme, CPV and a C2 crystal:

| Lattice-free list | Evidence alone | With `illusions.py`, and a bar that rises with the list's length |
|---|---|---|
| A streak through the beam | 185, 13, 133 | 0, 0, 0 |
| Peaks below 8 A only | 10, 0, 0 | 0, 0, 0 |
| Ice rings | 0, 0, 2 | 0, 0, 0 |
| A crystal of thaumatin's cell | 46, 10, 195 | 10, 1, 86 |

The last row is still weak. Thaumatin's lattice holds vectors of 82 and 150 A, so it shares a sublattice with those cells,
and the peaks that fit really do lie on it. An unrelated cell (67, 72, 94 A) gives 0 of 200.

What helped later was to look at the peaks that such a fit leaves over. Spurious peaks know nothing of the fitted lattice,
but a foreign crystal's other peaks still fit the two vectors that the cells share. Refusing those frames took the
foreign crystals accepted from 6, 1 and 66 of 300 (another draw) to 1, 0 and 9. It changed no answer on CPV, LD91, 1,200 weak
patterns, or 1,800 crystals among up to 40 spurious peaks.

The first test for a shared sublattice counted every peak that missed the third vector. It threw out thaumatin frame
0007, where 1,625 of 1,648 peaks fit: that crystal is mosaic, and misses its long axis by 0.21 turns r.m.s. Now only peaks
outside the crystal count. The same frame then showed a second crystal of 17 stragglers. Recognising such echoes by
their `hkl` failed for the same reason; comparing orientations works.

## How hard to look

A list without a lattice pays for every level of effort, and in a bad setting most hits are such lists. Patterns of 8 to 15
true peaks and as many spurious ones, right of 150 (F432, C2, lysozyme):

| First vectors followed up at each level; grid steps in turns | Right | CPV, of 243 | A failure costs |
|---|---|---|---|
| 4, 24, 64; 0.3, 0.2, 0.15 | 84, 94, 142 | 242 | 1.7 ms |
| 4, 12, 24; the same (kept) | 84, 93, 140 | 242 | 0.9 ms |
| 4, 8, 24; 0.3, 0.25, 0.2 | 82, 92, 139 | 241 | 0.7 ms |

The search first stopped at any solution with 55% of the peaks. In an I422 cell with c near a / sqrt(3), where a twin shares
half the lattice, that returned the twin for 6 of 500 weak patterns. At 75% it was 2, and in those every true
peak lay on both lattices.

That still left 2 of 400 clean simulated hits wrong, which a smaller sample had hidden. A misoriented lattice that shares
one zone with the true one can widen its errors until it claims every peak: 133 of 134, with evidence 161, where the
truth had 816. So the search stops early only on a tight fit, and a fit needs evidence in proportion to the peaks that it
claims. That also brought the last row of the table above down to 7, 2 and 58.

## What did not help

Compiling takes 11 to 16 s on a busy machine, once. Leaving out numba's Python wrappers for the inner kernels changed
nothing that could be measured.

## The indexer's steps and limits

Moved from the manual, as it stood before release 0.5.0.

1. It scans a shell for one real-space vector that fits many peaks, a cone about that for a second, and a small box for
   the third. Each edge may be 2.5% off the given one, and a free angle about a degree.
2. It refines orientation, cell and beam centre. The error widths along and across the Ewald sphere, and the share of
   spurious peaks, are learnt from the frame, so there are no tolerances to set. The cell is restrained towards the
   given one, and more strongly towards its symmetry. If it still ends up over 1.2% away, a free origin and a free cell are tried too.
3. It accepts the crystal if the evidence against "no lattice" is strong, and if the fit is not a streak or a single
   plane by the beam. The lattice must also beat chance in every direction: peaks that lie on its rows, but anywhere along
   them, belong to a crystal that shares only two vectors with the cell. And peaks whose indices along one edge are all even, or all multiples
   of three, belong to a smaller cell. So do those with only multiples of three along a face's diagonal.
4. It repeats on the remaining peaks, for up to six crystals. The one with the most peaks comes first.
5. If many peaks are left over and fit two vectors of the first crystal, the frame is one crystal of another cell, and
   is not indexed.

The answer depends only on the cell and the set of peaks. A first crystal needs 5 peaks, and a further one 10.

### Limits

- A crystal of another cell can still be indexed if the given cell explains three quarters of its peaks, or all but six.
  Of crystals that share one or two edges with the cell, up to 3% get a false lattice in simulated stills, and up to 6% in real
  lists of 10 to 50 peaks. A doubled edge indexes a few stills too: up to 4%, or 15% if the peaks are as wide as its spacing.
  Shown by `science/false_lattices::short_lists_of_a_cell_that_shares_two_edges_get_no_false_lattice` and `science/false_lattices::rough_stills_get_no_false_lattice_from_a_doubled_edge`.
- A crystal is not indexed if its peaks are too few and too rough to show its longest edge. With an edge of 350 Å, and errors of a
  sixth of the spacing that it gives, that is nearly half of the stills.
- Where crystals differ from the given cell by more than that differs from a higher symmetry, peak positions cannot tell the axes apart. The
  lattice is right, and the labels are those that agree best with the given cell. Like any indexing ambiguity, that needs
  intensities and is left to the merging program. No count or verdict depends on it, and the advice says when a cell is such.
  Shown by `science/nearly_symmetric_cells::crystals_that_vary_by_more_than_their_asymmetry_get_the_right_axes`.
- The detector's distance and tilt are not refined for each frame. An error in them shows as an error in the cell.
  So does a beam centre that is off by about the distance between spots, which gives up to one still in 16 a false lattice, or one that is strained by 2 to 3%.
  The advice measures the centre and the distance from many frames. Shown by `science/false_lattices::a_centre_that_is_off_by_a_spacing_gives_no_strained_lattice`.
