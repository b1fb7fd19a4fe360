"""Which indexers a worker will run for an epoch that names another than its own. With real child processes."""

import asyncio

import pytest

from beamloop.config.cluster import Cluster, Node
from beamloop.config.detector import DetectorConfig
from beamloop.config.indexing import IndexingConfig
from beamloop.config.instrument import InstrumentConfig
from beamloop.model.indexing import Indexer
from beamloop.refine.engines import Engines
from tests.refine.test_plugins import CELL, MADE_UP, hit

pytestmark = pytest.mark.system


@pytest.fixture
def cluster(tmp_path):
    (tmp_path / "a.cell").write_text(CELL.text())
    for name in "made_up.py", "unlisted.py":
        (tmp_path / name).write_text(MADE_UP)
    indexing = IndexingConfig("a.cell", "made_up:plugin", ("its own",))
    return Cluster(
        DetectorConfig("none", 1.0), InstrumentConfig("none:1"), indexing, (), folder=str(tmp_path)
    )


def test_other_options_are_honoured_and_an_indexer_that_cannot_start_does_not_end_the_worker(cluster):
    async def story():
        engines = Engines(None, cluster, Node("worker0", "worker"), None)
        try:
            assert len(await (await engines.other(Indexer("made_up:plugin"))).index(hit(19))) == 1
            for indexer in (
                Indexer("made_up:plugin", ("bad",)),
                Indexer("misspelt"),
                Indexer("unlisted:plugin"),
            ):
                assert await engines.other(indexer) is None
        finally:
            await engines.close()

    asyncio.run(story())


def test_an_indexer_that_once_failed_to_start_is_tried_again(cluster, tmp_path, monkeypatch):
    monkeypatch.setattr("beamloop.refine.engines.REFUSED_FOR_S", 0, raising=False)

    async def story():
        engines = Engines(None, cluster, Node("worker0", "worker"), None)
        try:
            for text in "raise OSError('not mounted')", MADE_UP:
                (tmp_path / "made_up.py").write_text(text)
                assert bool(engine := await engines.other(Indexer("made_up:plugin"))) == (text == MADE_UP)
                await asyncio.sleep(0.01)
            assert len(await engine.index(hit(19))) == 1
        finally:
            await engines.close()

    asyncio.run(story())
