"""Finding crystals of a known cell in a list of scattering vectors.

`vectors` finds single lattice vectors, `search` joins three into a basis, `fit` refines a basis and weighs the
evidence for it, and `indexer` decides how hard to look. `lattice` holds what is worked out once for a cell.
"""

from beamloop.science.indexing.indexer import Crystal, Indexer
from beamloop.science.indexing.spots import predict_spots

__all__ = ["Crystal", "Indexer", "predict_spots"]
