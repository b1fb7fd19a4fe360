"""A running merge of integrated stills that does not depend on the order in which they arrive.

A `Reference` is worked out once, from a seed of the crystals. After that, each crystal's labelling, scale and weights
are a function of that crystal and the reference alone, and a `Merge` adds them up in whole numbers. So merges of the
same crystals are equal bit for bit, however they were split among threads.

Each half of the crystals is labelled and scaled against its own half of the seed. One reference for both would make
noise agree with itself, and raise CC1/2.
"""

from beamloop.science.merging.figures import quality
from beamloop.science.merging.merge import Merge
from beamloop.science.merging.mtz import mtz_bytes
from beamloop.science.merging.reference import Reference
from beamloop.science.merging.seed import reference_from
from beamloop.science.merging.seed_choice import SeedChoice

__all__ = ["Merge", "Reference", "SeedChoice", "mtz_bytes", "quality", "reference_from"]
