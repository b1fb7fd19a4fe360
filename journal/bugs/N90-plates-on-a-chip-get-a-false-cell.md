# N90: plates on a chip got a false cell

- **Found by** a model that tested the changes to the indexer, and had not written them.
- **How it showed:** `replay` without a cell, on 40 clean stills of hexagonal 70 x 70 x 280 with c about 12° from the beam, gave a triclinic
  70 x 70 x 111 that indexed 9 of them. Given the true cell, the indexer gets such stills right.
- **Cause:** The search for long vectors can afford only the 24 to 36 innermost peaks, which show few layers along c. A guess with the right plane and a
  false third vector fits up to a third of the stills by chance, and a cell was offered once it indexed 6% of the hits.
- **Fix:** `cell_search/third_vector.py` takes the two best vectors of a still, and finds the third from all its peaks by Fourier transforms. And no cell is
  offered unless it indexes 40% of the hits that show any lattice, or all forms together two thirds.
- **Test:** `science/oriented_plates`.
- **Cost:** A search takes up to twice as long. A sample whose true cell indexes under 40% of its periodic hits gets no cell.

| Simulated sets of 40 plates | Right | No cell | False |
|---|---|---|---|
| 30 sets of five cells, 60 peaks a still, tilted by 3 to 17°: before | 15 | 7 | 8 |
| After | 30 | 0 | 0 |
| 20 sets of five cells, 14 to 45 rough peaks: with the third vector alone | 8 | 0 | 12 |
| With the share too | 8 | 12 | 0 |

In one of the eight, three of the five stills that the true cell left were named as a second form. The advice asks for four, so it would not have been shown.
Adding the transforms of all stills would probably find more of the rough sets. It was not built.

**A lead:** one of 25 simulated sets with several lattices a frame gave 58 x 116 x 150 for 58 x 58 x 150, and was not run again. The indexer refuses such a cell since
[7.6](7.6-two-shared-edges-give-a-false-lattice.md).
