# N90: plates on a chip get a false cell (open)

- **Found by** a model that tested the changes to the indexer, and had not written them.
- **How it showed:** `replay` without a cell, on 40 clean stills of hexagonal 70 x 70 x 280 with c about 12° from the beam, gave a triclinic
  70 x 70 x 111 that indexed 9 of them. Given the true cell, the indexer gets such stills right.
- **Cause:** The search guesses a whole lattice from each single still, and such a still shows few layers along c. We infer that a guess with the right plane and a
  false third vector fits stills of one tilt. A cell is offered once it indexes 6% of the hits, as a second form must be.
- **Extent:** Eight simulated sets of that cell, 12° or 24° from the beam, gave five false cells, one empty answer and two right cells. Six sets of
  226 x 226 x 113 gave three, two and one. The false cells indexed 3 to 22 of 40.
- **No fix was built.** A higher share would lose real second forms, and would not have stopped 22 of 40. A fix would keep the plane that the guesses agree on, and
  search for the third vector over all stills at once.
- **Test:** `science/oriented_plates`, an expected failure.

**A lead:** one of 25 simulated sets with several lattices a frame gave 58 x 116 x 150 for 58 x 58 x 150. Every guess that was tested was a supercell, and
nothing looks for absences over all the crystals. It was seen in `find_cells` only, and has no test.
