"""Plug-ins in real child processes. The made-up one behaves by the number of peaks that it is given."""

import asyncio
import shutil
from contextlib import suppress
from pathlib import Path

import numpy as np
import pytest
import uvloop

from beamloop.config.cluster import Cluster
from beamloop.config.detector import DetectorConfig
from beamloop.config.indexing import IndexingConfig
from beamloop.config.instrument import InstrumentConfig
from beamloop.errors import InputError
from beamloop.refine.plugin_engine import IndexerCrashed, PluginEngine
from beamloop.refine.protocol import Hit
from beamloop.science.cell import Cell
from tests.science import patterns

pytestmark = pytest.mark.system
needs_indexamajig = pytest.mark.skipif(
    not shutil.which("indexamajig"), reason="indexamajig is not on the PATH"
)

CELL = Cell.from_space_group((79.1, 79.1, 38.0, 90, 90, 90), "P43212")
MADE_UP = """
import os, subprocess, time
from contextlib import contextmanager

@contextmanager
def plugin(cell, options):
    if options and options[0] == "slow":
        time.sleep(2.5)
    elif options:
        raise ValueError(f"what is {options[0]}?")
    def find_bases(q):
        print("chatter that must not reach the worker's pipe")
        if len(q) == 1:
            os.abort()
        if len(q) == 2:
            1 / 0
        if len(q) == 3:
            with open("grandchild", "w") as file:
                file.write(str(subprocess.Popen(["sleep", "600"]).pid))
            time.sleep(600)
        with open("pids", "a") as file:
            print(os.getpid(), file=file)
        return [cell.basis]
    yield find_bases
"""


def engine(folder, indexer, *options, timeout_s=20.0):
    (folder / "a.cell").write_text(CELL.text())
    (folder / "made_up.py").write_text(MADE_UP)
    indexing = IndexingConfig("a.cell", indexer, options, timeout_s=timeout_s)
    return PluginEngine(
        Cluster(DetectorConfig("none", 1.0), InstrumentConfig("none:1"), indexing, (), folder=str(folder))
    )


def run(engine, story):
    async def whole():
        try:
            await story
        finally:
            await engine.close()

    asyncio.run(whole())


def hit(n, cell=CELL):
    """Reflections (1, 0, 0) to (n, 0, 0)."""
    return Hit(1, 0, cell.text(), (np.arange(1, n + 1)[:, None] * [1 / cell.a, 0, 0]).astype("f4"))


def is_running(pid):
    stat = Path(f"/proc/{pid}/stat")
    return stat.exists() and stat.read_text().split()[2] != "Z"


def test_one_child_serves_many_hits_and_cells(tmp_path):
    plugin = engine(tmp_path, "made_up:plugin")

    async def story():
        await plugin.prepare()
        for cell in CELL, CELL, Cell(50, 60, 70):
            (crystal,) = await plugin.index(hit(19, cell))
            assert crystal["basis"] == pytest.approx(cell.basis)
            assert (crystal["n_indexed"], crystal["resolution_a"]) == (19, pytest.approx(cell.a / 19))

    run(plugin, story())
    assert len(set((tmp_path / "pids").read_text().split())) == 1


def test_a_crash_an_error_or_a_hang_costs_only_that_try(tmp_path):
    plugin = engine(tmp_path, "made_up:plugin")

    async def story():
        for n, message in (1, "status -6"), (2, "ZeroDivisionError"):
            with pytest.raises(IndexerCrashed, match=message):
                await plugin.index(hit(n))
        hanging, note = asyncio.create_task(plugin.index(hit(3))), tmp_path / "grandchild"
        while not (note.exists() and note.read_text()):
            await asyncio.sleep(0.02)
        hanging.cancel()
        assert len(await plugin.index(hit(10))) == 1
        while is_running(note.read_text()):
            await asyncio.sleep(0.02)

    run(plugin, story())


def test_a_child_whose_pipe_closes_before_its_end_is_reported_gets_no_hit(tmp_path):
    plugin = engine(tmp_path, "made_up:plugin")

    async def story():
        await plugin.prepare()
        plugin._idle[0]._process.stdin.transport.abort()  # The first that the loop sees of a child's death.
        await asyncio.sleep(0)
        assert len(await plugin.index(hit(10))) == 1
        await plugin.close()

    uvloop.run(story())  # As in a node. Unlike asyncio's own loop, it raises at a write to a closed pipe.


def test_a_slow_start_counts_against_no_hit_and_outlives_the_try_that_asked_for_it(tmp_path):
    plugin = engine(tmp_path, "made_up:plugin", "slow", timeout_s=2.0)

    async def story():
        with pytest.raises(TimeoutError):
            await plugin.index(hit(3))
        assert (tmp_path / "grandchild").exists()  # The hit itself hung.
        async with asyncio.timeout(120):
            while not (tmp_path / "pids").exists():
                with suppress(TimeoutError):
                    await asyncio.wait_for(plugin.index(hit(10)), 0.5)

    run(plugin, story())


@pytest.mark.parametrize(
    ("arguments", "message"),
    [(["mosflm"], "No indexer is called 'mosflm'"), (["made_up:plugin", "-x"], "what is -x")],
)
def test_a_plugin_that_cannot_start_fails_the_worker_and_no_hit(tmp_path, arguments, message):
    plugin = engine(tmp_path, *arguments)
    with pytest.raises(InputError, match=message):
        run(plugin, plugin.index(hit(10)))


@needs_indexamajig
def test_the_real_indexamajig_indexes_hits_of_two_cells(tmp_path):
    plugin = engine(tmp_path, "indexamajig", "--xgandalf-fast-execution")
    random = np.random.default_rng(0)

    async def story():
        for cell in CELL, CELL, Cell.from_space_group((106, 106, 106, 90, 90, 90), "I23"):
            q, truth = patterns.crystal(random, cell, 60, 2.2, cell_error=0.003, offset=3e-4, noise=1e-4)
            (crystal,) = await plugin.index(Hit(1, 0, cell.text(), q.astype("f4")))
            assert patterns.is_correct(crystal["basis"], [truth])
            for n in 0, 3:
                assert not len(await plugin.index(Hit(1, 0, cell.text(), q[:n].astype("f4"))))

    run(plugin, story())
