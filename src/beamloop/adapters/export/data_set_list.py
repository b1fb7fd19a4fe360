"""An experiment's data sets with their published counts, under the names that an export gives their folders."""

from pathlib import Path

import msgspec

from beamloop.adapters.export.data_set_files import data_set_name
from beamloop.adapters.parts import ended_epochs
from beamloop.adapters.snapshot import open_cluster
from beamloop.ledger.data_sets import divided_into_data_sets, separating_knobs
from beamloop.model.results import TagResult


class Listed(msgspec.Struct):
    """One tag of one data set."""

    name: str
    sample: float | str | None
    knobs: dict[str, float | str]  # The others that separate data sets.
    tag: str | None
    epochs: list[int] = []
    frames: int = 0
    hits: int = 0
    indexed: int = 0
    has_left_out: bool = False  # The counts include a stretch that a person has left out.


async def list_data_sets(cluster_file: Path, experiment: str | None) -> list[Listed]:
    """Those that have frames, oldest first."""
    async with open_cluster(cluster_file, "datasets", experiment) as snapshot:
        instrument, results, left_out = snapshot.cluster.instrument, snapshot.results, snapshot.map.left_out
    listed: dict[tuple[int, str], Listed] = {}
    for members in divided_into_data_sets(ended_epochs(snapshot.map, results), instrument):
        first = members[0]
        facts = data_set_name(first), first.setting.get("sample"), separating_knobs(first, instrument)
        for result in (results[it.number] for it in members if it.number in results):
            whole = TagResult(
                "",
                included=result.edge.coverage.included,
                hits=result.edge.hits,
                indexed=result.remote.indexed,
            )
            for tag in (it for it in result.tags or [whole] if it.included):
                row = listed.setdefault((first.number, tag.name), Listed(*facts, tag.name or None))
                row.epochs.append(result.epoch)
                row.frames += tag.included
                row.hits += tag.hits
                row.indexed += tag.indexed
                row.has_left_out |= bool(left_out.get(result.epoch))
    return list(listed.values())
