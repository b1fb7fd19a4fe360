"""The hutch's indexer gives other answers than the centre's, so that a result that mixes the two shows it."""

from collections.abc import Iterable, Iterator
from random import Random

from beamloop.model.records import Table
from beamloop.refine.protocol import Hit
from beamloop.sim.checks.record import Json
from beamloop.sim.seeded.standins import ChancyIndexer

_INDEX_S = 0.005
_BLUNTER = 2.0
_RESOLUTIONS_A = {"remote": (1.9, 2.3), "hutch": (1.9 * _BLUNTER, 2.3 * _BLUNTER)}


class BlunterIndexer(ChancyIndexer):
    def __init__(self, random: Random) -> None:
        super().__init__(random, _INDEX_S)

    async def index(self, hit: Hit) -> Table:
        crystals = await super().index(hit)
        crystals["resolution_a"] *= _BLUNTER
        return crystals


def mixtures(results: Iterable[Json]) -> Iterator[str]:
    """No move changes the resolution, so any large change of it comes from the indexer."""
    for result in results:
        said = f"epoch {result['epoch']}, version {result['version']}"
        for tier, (least, most) in _RESOLUTIONS_A.items():
            if (found := (result[tier] or {}).get("resolution_a")) and not least < found["value"] < most:
                yield f"{said}: its {tier} resolution is {found['value']:.2f}"
        if (change := result["verdict"]["change"].get("resolution")) and not 0.8 < change["value"] < 1.25:
            yield f"{said}: by the {result['verdict']['indexer']}, resolution changed by {change['value']:.2f}"
        if result["indexer"] == "hutch" and not result["hutch"]:
            yield f"{said}: it rests on the hutch, and has no figures from there"
