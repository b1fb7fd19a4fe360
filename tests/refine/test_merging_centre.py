"""Ledgers, brokers and workers keep a data set merged, in virtual time, with a stand-in archive and integrator."""

import asyncio

import numpy as np
import pytest
from msgspec.structs import replace

from beamloop.errors import Unreachable
from beamloop.refine import broker_node
from beamloop.refine.quality.archive_reader import ArchiveIndex, PixelReader
from beamloop.refine.quality.data_set_merge import DataSetMerge
from beamloop.refine.quality.merge_child import MergeChild
from benchmarks.centre import centre_load
from benchmarks.centre.centre_merge import MergingSurge, merge_parser


@pytest.fixture
def surge(monkeypatch):
    """`surge.read` has the crystals with which each frame was last read. Those in `surge.unreadable` cannot be."""
    monkeypatch.setattr(centre_load, "RATE_HZ", 40)
    options = (
        "--slots 2 --workers 2 --edges 2 --archives 2 --settle-s 12 --measure-s 100 --slowdown 0 --d-min-a 4"
    )
    it, read = MergingSurge(merge_parser().parse_args(options.split())), PixelReader.hits
    it.read, it.unreadable = {}, range(0)

    async def hits(reader, stored):
        if any(frame in it.unreadable for frame in stored.frames):
            raise Unreachable("No route to the archive.")
        it.read.update(zip(stored.frames, stored.crystals, strict=True))
        return await read(reader, stored)

    def tell(story):
        it.measure = story
        it.world.run(it.play())

    monkeypatch.setattr(PixelReader, "hits", hits)
    it.tell = tell
    return it


def test_a_frame_is_integrated_again_when_another_outcome_wins(surge):
    async def story():
        other = surge.truth.outcomes(
            np.array([frame := next(n for n in surge.read if surge.truth.draw([n])[0] < 0.7)])
        )
        other.rows["checksum"] = 0
        assert surge.read[frame] != other.details.tobytes()
        surge.logs.save(0, other)
        await asyncio.sleep(5)
        assert surge.read[frame] == other.details.tobytes()

    surge.tell(story)


def test_a_new_ledger_makes_the_broker_list_no_window_again(surge, monkeypatch):
    async def listed(merge, epoch, window):
        windows.append(window)
        return await real(merge, epoch, window)

    async def story():
        newest, before = max(windows), surge.reports[-1][1]
        windows.clear()
        surge.world.kill(surge.leader())
        await asyncio.sleep(8)
        assert surge.reports[-1][1].integrated > before.indexed and min(windows) >= newest - 3

    windows, real = [], DataSetMerge._listed
    monkeypatch.setattr(DataSetMerge, "_listed", listed)
    surge.tell(story)


def test_epochs_that_the_archive_lacks_hold_up_no_others_and_merged_ones_are_closed(surge, monkeypatch):
    async def find(archive, epoch, listed):
        return [] if epoch.number in absent else await real(archive, epoch, listed)

    async def story():
        _, stuck = surge.reports[-1]
        assert stuck.epoch > 50 and stuck.indexed / 5 < stuck.integrated < stuck.indexed / 2
        surge.world.kill(surge.leader())
        absent.clear()
        await asyncio.sleep(9)
        assert stuck.indexed < surge.reports[-1][1].integrated <= len(surge.read)
        assert len(merges) == 1 and min(merges[0]._open) > stuck.epoch

    merges, absent, run, real = [], set(range(5, 38)), DataSetMerge.run, ArchiveIndex.find
    monkeypatch.setattr(DataSetMerge, "run", lambda merge: merges.append(merge) or run(merge))
    monkeypatch.setattr(ArchiveIndex, "find", find)
    surge.options.epoch_s = 0.2
    surge.tell(story)


def test_workers_that_cannot_read_the_archive_say_so_and_blame_no_hit(surge):
    async def story():
        surge.unreadable = range(10**9)
        await asyncio.sleep(20)
        _, cut = surge.reports[-1]
        assert cut.state == "failed" and "No route to the archive" in cut.reason and cut.figures
        surge.unreadable = range(0)
        await asyncio.sleep(8)
        _, report = surge.reports[-1]
        assert report.integrated > cut.indexed and (report.reason, report.broken) == ("", 0)

    surge.tell(story)


def test_no_figure_outlasts_a_change_of_the_brokers_polarisation(surge):
    async def story():
        assert surge.reports[-1][1].figures
        surge.world.kill("viewer")
        await asyncio.sleep(11)
        for node in surge.cluster.nodes("broker"):
            surge.world.kill(node.name)
        surge.cluster = replace(surge.cluster, detector=replace(surge.cluster.detector, polarisation=0.0))
        surge.start("broker", broker_node.run)
        await asyncio.sleep(2)
        surge.reports.clear()
        surge.world.start("viewer", surge.ask)
        await asyncio.sleep(0.3)
        assert surge.reports[0][1].figures is None

    surge.tell(story)


def test_a_backlog_is_made_up_although_figures_are_slow(surge, monkeypatch):
    async def slow_figures(child, *arguments):
        async with child._turn:
            await asyncio.sleep(20)
        return await figures(child, *arguments)

    async def slow_hits(*arguments):
        await asyncio.sleep(0.3)
        return await hits(*arguments)

    async def story():
        monkeypatch.setattr(MergeChild, "figures", slow_figures)
        monkeypatch.setattr(PixelReader, "hits", slow_hits)
        await asyncio.sleep(45)
        indexed = surge.reports[-1][1].indexed
        await asyncio.sleep(55)
        assert surge.reports[-1][1].integrated >= indexed

    figures, hits = MergeChild.figures, PixelReader.hits
    surge.tell(story)
