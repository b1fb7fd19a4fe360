"""Count the function calls that a beam of small blocks costs in virtual time. No host can disturb that.

Run it in a checkout of any commit since 0.6.0: `PYTHONPATH=src:. python PATH/calls_of_a_beam.py`
"""

import cProfile
import pstats
from collections import Counter

from tests.storage.site import Site

EDGES, BLOCKS_PER_S, SECONDS = 4, 600, 1


async def beam():
    await site.start()
    with cProfile.Profile() as profile:
        await site.beam(SECONDS, BLOCKS_PER_S, frames=16)
    return profile


site, calls = Site(edges=EDGES), Counter()
for (file, _, _), (_, count, *_) in pstats.Stats(site.world.run(beam())).stats.items():
    if "/beamloop/" in file and "/sim/" not in file:
        calls["lanes" if "/edge/sending/" in file or "/edge/lane" in file else "nodes"] += count
print(", ".join(f"{name} {count / SECONDS / 1000:.0f}k" for name, count in sorted(calls.items())))
