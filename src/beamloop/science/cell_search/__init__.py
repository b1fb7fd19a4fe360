"""Finding the unit cell from the peaks of some hits.

`one_still` guesses a lattice from a single frame. `consensus` tests such guesses on all the frames with the known-cell
indexer, and refines the best. `bravais` names a lattice's type and gives its conventional cell.
"""

from beamloop.science.cell_search.consensus import FoundCell, find_cells

__all__ = ["FoundCell", "find_cells"]
