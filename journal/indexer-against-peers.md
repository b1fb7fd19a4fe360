# The indexer beside TORO and xgandalf

## Method

`python -m benchmarks.science.indexing --peer ...`, on a shared AMD EPYC machine that was busy, so times vary by up to half. Each
peer was wrapped as a plug-in and given the same frames, in the same process, one frame at a time on one thread.

- TORO: its own `real_time` preset on PyTorch 2.13 for the CPU, with the 80 peaks at the lowest resolution, and the
  reduced primitive cell. It is meant for batches on a GPU, and would gain from them.
- xgandalf: the library at commit bf0ddf1, built for this CPU, with CrystFEL's default and fast settings and its 2%
  tolerance, but without CrystFEL's refinement and retries. With those, through the `indexamajig` plug-in, the fast
  setting got 20 and 14 of 20 weak I23 and C2221 patterns, where the bare library got 18 and 9, and ours 20 and 19.

## Real frames

| | CPV: ms a frame | right of 243 | LD91: ms a frame | right of 300 |
|---|---|---|---|---|
| Built in, three runs | 0.59, 0.57, 0.39 | 241 | 0.06, 0.10, 0.09 | 294 |
| TORO, in the same runs | 36, 42, 44 | 227 | 15, 13, 20 | 293 |
| xgandalf fast, one run | 350 | 229 | 176 | 291 |
| xgandalf default, one run | 2,713 | 240 | 1,447 | 292 |

The xgandalf runs shared their cores with others, and are two to four times slower than its figures on an idle core.

**LD91 misses its target of 295 by one frame.** All 300 are indexed, and in the six that count as wrong the orientation
agrees with the reference, but an edge differs by 2.1% to 13%. There the reference cells are outliers of their own data
set (one is 74.3, 74.3, 33.7 A, against a median of 79.0, 79.0, 38.2), and our bases fit the same peaks three to fifteen
times more closely. Matching them would mean fitting worse, so nothing was tuned towards them. A seventh frame has only
five peaks; allowing crystals of five gained it, and 0 of 3,000 random lists of 5 to 12 peaks were accepted.

A second look asked whether any of the six is our fault. In five, our edges are within 0.2% of the data set's median, and the
reference is 2 to 13% from it. In frame 157 ours is 0.6 to 0.9% small, because eight peaks on one side of the detector lie 0.15
turns off. A fit without them exists, and would count as right, but its evidence is lower (184 against 187). To see whether
the error model is at fault, the tail and the restraint on symmetry were varied, with the total evidence as the judge:

| Degrees of freedom | 1 | 3 | **5** | 7 |
|---|---|---|---|---|
| Evidence on CPV | 69,750 | 72,715 | 73,219 | 73,370 |
| Evidence on LD91 | 65,699 | 68,052 | 68,379 | 68,465 |

The data do not ask for heavier tails. Halving the restraint's width adds under 1% to the evidence. All eight combinations give
241 and 294, so nothing was changed.

## Weak patterns

15 to 30 peaks, a third spurious, to 2.4 or 3 A, with each free edge up to 2% off. Right of 60, seed 4711:

| Cell | Built in | xgandalf default | xgandalf fast | TORO |
|---|---|---|---|---|
| I23, 106 A | 60 | 59 | 54 | 32 |
| F432, 182 A | 60 | 50 | 30 | 13 |
| I222, 93 x 98 x 102 | 60 | 57 | 52 | 25 |
| C2, 150 x 80 x 120 | 60 | 58 | 56 | 15 |
| H32, 110 x 110 x 240 | 60 | 58 | 48 | 20 |
| C2221, 90 x 160 x 200 | 59 | 44 | 18 | 12 |

On three fresh seeds of 300 patterns a cell, the first five cells gave 4,499 of 4,500, and C2221 gave 839 of 900. That
cell is within 3% of hexagonal. In the misses that were looked at, the lattice was right and its axes were labelled in
another of the three ways. Refitting under each labelling, in place of picking one after the fit, had raised it from 92 to
95 of 100. In a later draw of 300, all 11 misses had the right lattice, and were crystals whose own b/a lay within 1.1% of
hexagonal, nearer to it than the given cell. Only a tighter restraint on symmetry could tell some of those apart, and
real geometry errors need the present one, so that was not tried. In the first runs 0 of 10,800 lists without a lattice were accepted, at 0.7 to 1.3 ms each.

These patterns are our own, with Gaussian errors and evenly spread spurious peaks, which is close to what the fit assumes.
The real frames are the better evidence.

## Telling a second crystal form from noise

`survey.py` asks whether any two vectors of 25 to 160 A fit most peaks. Its first threshold, 6.5 standard deviations,
came from counting trial points and forgot that polishing fits three more numbers: it passed 35 of 500 scattered lists
and 54 of 500 icy ones. Both 7.5 and 8.2 passed none of 2,000, and still found every crystal of 20 peaks or more, so it is 7.8.
