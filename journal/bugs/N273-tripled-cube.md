# A cubic cell with every edge tripled indexed real stills

**Found by.** A model that tested the indexer, as a lead.

**How it showed.** 58 of 60 real CPV stills were indexed with a = 318 for 106.

**Cause.** A tripled cube holds the true one in turned positions too, such as along (2, 2, 1). The indices along its edges are then not multiples of three.

**Fix.** `indexing/absences.py` also examines the six diagonals of the faces, for thirds. None of the 60 is indexed. With their own cells, CPV and LD91 have 241 and 294 right, as before.

**Test.** `science/false_lattices::real_cubic_stills_are_seldom_indexed_with_every_edge_tripled`.

**Cost.** None in time that we could measure. A still of a crystal whose other thirds are all too weak to see is not indexed, as with a doubled edge in [7.6](7.6-two-shared-edges-give-a-false-lattice.md).
