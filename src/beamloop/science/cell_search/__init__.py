"""Finding the unit cell from the peaks of some hits.

`one_still` guesses a lattice from a single frame. `consensus` tests such guesses on all the frames with the known-cell
indexer, and refines the best. `symmetry` says how much of its asymmetry may be error, and `bravais` names its type
and gives its conventional cell.
"""

from beamloop.science.cell_search.consensus import FoundCell, find_cells

__all__ = ["FoundCell", "find_cells"]
