# 7.6: crystals that share two edges with the given cell got a false lattice

- **Found by** a model that tested frames and files, and had not written the code.
- **How it showed:** Real thaumatin, c = 152, was indexed with c = 133. A 350 Å edge was found as 101, and a second form with another long edge was never named.
- **Cause:** Such a crystal's peaks lie on the rows of the given lattice, but anywhere along them. Two indices of three are strong evidence against
  "no lattice", and the fit widened its errors until every peak was a member. Both guards looked only at peaks that were not members, so they saw none.
- **Fix:** `indexing/rows.py` weighs the lattice against each of its 13 shortest families of rows, and asks for a log ratio of 7, plus 0.05 for each peak on the
  rows. It replaces the guard that counted stray peaks. The cases passed with that alone. But the cell search still stopped at 200 Å
  when a false cell explained 2 to 5 stills of 40, and gave no cell for 9 of 18 sets with an edge over 300 Å. It stops only at a cell that indexes 30%, and finds 36 of 36.
- **Test:** `science/false_lattices`.
- **Cost:** Crystals whose third index is no better than chance are lost, although the old answer was right when the given cell was. See the table.

| Peak lists | Right, before | After | False, before | After |
|---|---|---|---|---|
| CPV, of 243; LD91, of 300 | 241; 294 | 241; 294 | | |
| Thaumatin's two frames, given c = 110 to 185 in six steps | | | 12 | 0 |
| 80 subsets of 20 to 300 of their peaks, given c = 150 | 80 | 76 | | |
| The same, given 133 and 170 | | | 154 | 0 |
| LD91, given b 12% short and 15% long, of 600 | 13 | 19 | 450 | 40 |
| LD91, given c likewise | 141 | 143 | 45 | 39 |
| Simulated, two edges shared, of 1,200 | 19 | 21 | 1,081 | 10 |
| Simulated, one edge shared, of 400 | | | 31 | 3 |
| Simulated, 58 x 58 x 150, of 200; weak patterns, of 500; twins, of 60 | 200; 491; 59 | 200; 491; 60 | | |
| Simulated, 50 x 70 x 350, errors of 2e-4 per Å, of 100 | 99 | 99 | 1 | 0 |
| The same with 5e-4, a sixth of the spacing | 90 | 55 | 10 | 0 |

In the last row the old indexer also accepted all 100 with c = 300, so its answer said nothing about c. The false LD91 lattices are in lists of 11 to 51
peaks. Some are the true lattice, held 3 to 5% off by the restraint towards the given cell.

Other bars were tried on the old indexer's answers. A log ratio of 3 let a fifth of the false lattices through, and 5 about 8%. With 5 plus 0.2 a peak, the
last row fell to 37.

## A given cell with a doubled edge

It indexed every crystal, with even indices only. `indexing/absences.py` refuses a lattice if the indices along one edge are nearly all multiples of two or three,
and the other peaks lie no nearer their points than strays would. A cell that only leaves out the centering is still accepted, since its edges and indices are right.

| Peak lists | Indexed before | After |
|---|---|---|
| LD91 with c doubled, and tripled, of 300 | 300; 300 | 10; 9 |
| 60 of CPV with every edge doubled, in lattices | 90 | 1 |
| Thaumatin's two frames with c doubled; 80 subsets of their peaks | 2; 23 | 0; 12 |
| Simulated 58 x 58 x 150 with c doubled, sharp and rough, of 100 | 100; 75 | 0; 0 |
| CPV and LD91 with their own cells, right | 241; 294 | 241; 294 |
| The right cell, with an odd l in 30% of the peaks, sharp and rough | 100; 99 | 100; 98 |
| In 10% | 100; 99 | 89; 86 |
| In 3% | 100; 99 | 73; 43 |

The last rows are the cost, and no rule for one frame avoids it: such a still has exactly the peaks of the smaller cell. It is left unindexed, like one that does not
show its long edge. `a_still_that_shows_no_odd_index_is_indexed_with_its_true_cell` is an expected failure.

Counting odd indices alone failed on real thaumatin, where 10 to 27% of the peaks stray as far as the next point of the doubled lattice. They lie on its rows, so they also
beat strays. What tells them is that they avoid the points themselves.

## Short lists

A third of the false LD91 lattices were the true one, held part of the way by the restraint towards the given cell. A lattice that is strained by over 1.2% is
refitted with a restraint four times as loose, and the evidence chooses. False lattices fell from 79 to 56 in 1,200, and right ones rose from 162 to 194. Real thaumatin, whose
given cell is 1.4% off, takes 4 ms in place of 2. Lists that need no refit take the same time as before.

**Open:** the others fit by chance, in lists of 11 to 51 peaks. Refusing every lattice whose freed fit moves by 1.5% removed 30 of 75, but cost 65 of 87 right ones
under a wrong centre. Refusing edges that are over 5% off removed 24, and every right one. The expected failure is
`short_lists_of_a_cell_that_shares_two_edges_get_no_false_lattice`.
