"""The seeded simulation with segments so small, and trimming so early, that files are reused many times a run."""

import logging
from collections import defaultdict

import pytest

from beamloop.sim.seeded import run
from beamloop.sim.seeded.faults import Focus
from beamloop.sim.virtual.disk import VirtualDisk
from beamloop.storage import segment, space
from beamloop.storage.batch import parse_all
from beamloop.storage.segments import spares
from beamloop.storage.segments.volumes import Volumes

OLD_BATCH = "A scan found a batch that was never written to that file"
SEEDS = 12


@pytest.fixture
def failures(monkeypatch, caplog):
    """A function that runs a seed with power losses. Returns what failed, or None if no reused file was scanned."""
    caplog.set_level(logging.CRITICAL)
    monkeypatch.setattr(space, "MAX_SEGMENT_BYTES", 24_000)
    monkeypatch.setattr(space, "MAX_UNTRIMMED_BYTES", 0)
    monkeypatch.setattr(spares, "LEAST_MEAN_BYTES", 1)
    append, load, draw = VirtualDisk.append, segment.load, run._draw_cluster
    written, scans = defaultdict(set), []

    def noting_append(disk, name, *parts):
        if name in disk._ends:
            written[name] |= {batch.header.id for batch in parse_all(b"".join(parts))}
        append(disk, name, *parts)

    def checking_load(disk, name, size_bytes):
        found = load(disk, name, size_bytes)
        if found.recovered and name in written:
            scans.append(len(found.batches) == sum(batch in found.batches for batch in written[name]))
        return found

    def with_an_archive(random):
        while not (cluster := draw(random)).nodes("archive"):
            pass
        return cluster

    def failures(seed):
        scans.clear()
        report, _ = run.run_seed(seed, Focus(("blackout",), ("edge",), sync_s=0.03))
        failed = [check.name for check in report.checks if check.status == "failed"]
        return failed + [OLD_BATCH] * (not all(scans)) if scans else None

    monkeypatch.setattr(VirtualDisk, "append", noting_append)
    monkeypatch.setattr(Volumes._load, "__defaults__", (checking_load,))
    monkeypatch.setattr(run, "_draw_cluster", with_an_archive)
    return failures


def test_every_promise_holds_when_reused_files_lose_power(failures):
    assert next(failed for failed in map(failures, range(SEEDS)) if failed is not None) == []


def no_erasing(patch):
    patch.setattr(VirtualDisk, "erase", lambda *_: None)


def no_sync_of_an_overwrite(patch):
    sync = VirtualDisk.sync
    patch.setattr(VirtualDisk, "sync", lambda disk, name: name in disk._ends or sync(disk, name))


@pytest.mark.parametrize(
    ("plant", "caught_by"),
    [(no_erasing, OLD_BATCH), (no_sync_of_an_overwrite, "Promise 1: every acknowledged")],
)
def test_a_planted_bug_is_caught(failures, monkeypatch, plant, caught_by):
    monkeypatch.setattr(run, "DRAIN_S", 10.0)
    plant(monkeypatch)
    assert any(name.startswith(caught_by) for seed in range(SEEDS) for name in failures(seed) or ())
