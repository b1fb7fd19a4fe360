"""The store of every epoch's facts, on a real folder and on the simulation's disk."""

import asyncio
from contextlib import closing, suppress
from random import Random

import numpy as np
import pytest

from beamloop.errors import Corrupt
from beamloop.net.disk import FolderDisk
from beamloop.net.epoch_store import FILE_NAME, EpochStore
from beamloop.sim.virtual.disk import VirtualDisk
from beamloop.verdicts.shift.running_totals import RunningTotals


class AtOnce:
    """A host that runs `meanwhile` between the start of a save and its end."""

    def __init__(self, meanwhile=lambda: None):
        self.meanwhile = meanwhile

    async def offload(self, function, *arguments):
        self.meanwhile()
        return function(*arguments)


@pytest.fixture(params=["folder", "virtual"])
def disk(request, tmp_path):
    return FolderDisk(tmp_path) if request.param == "folder" else VirtualDisk()


def fill(store, count):
    names = store.sequence("names", str, cached=4)
    for number in range(len(names), count):
        names.append(f"epoch {number}")
        store.column("squares", np.int64).rows(number + 1)[number] = number**2
        if number % 3 == 0:
            store.numbers("thirds").add(number)
    asyncio.run(store.save(AtOnce()))


def check(store, count):
    assert store.sequence("names", str) == [f"epoch {number}" for number in range(count)]
    assert store.column("squares", np.int64).rows(count).tolist() == [number**2 for number in range(count)]
    assert list(store.numbers("thirds")) == list(range(0, count, 3))


def reopened(disk, meaning=""):
    store = EpochStore(disk, meaning)
    store.open()
    return closing(store)


def test_a_later_process_finds_what_was_saved(disk):
    for count in (10, 9000, 9001):
        with reopened(disk) as store:
            fill(store, count)
            check(store, count)
            assert not store.mapping("names", str).unsaved
    with reopened(disk) as store:
        check(store, 9001)
        thirds = store.numbers("thirds")
        assert (thirds.before(0), thirds.before(6), thirds.after(6), thirds.after(9000)) == (None, 3, 9, None)
    with pytest.raises(Corrupt, match="other settings"):
        reopened(disk, "another geometry")


def test_a_change_during_a_save_is_left_for_the_next(disk):
    with reopened(disk) as store:
        values = store.mapping("values", str, cached=0)
        values.update({1: "old", 2: "old"})
        asyncio.run(store.save(AtOnce(lambda: (values.update({1: "new"}), values.pop(2)))))
        assert dict(values) == {1: "new"}
        with reopened(disk) as other:
            assert dict(other.mapping("values", str)) == {1: "old", 2: "old"}
        asyncio.run(store.save(AtOnce()))
    with reopened(disk) as store:
        assert dict(store.mapping("values", str)) == {1: "new"}


def test_a_failed_save_loses_nothing():
    with reopened(disk := VirtualDisk()) as store:
        fill(store, 10)
        disk.failing = True
        with pytest.raises(OSError, match="Input/output"):
            fill(store, 20)
        check(store, 20)
        with reopened(disk) as other:
            check(other, 10)
        disk.failing = False
        fill(store, 21)
    with reopened(disk) as store:
        check(store, 21)


def test_a_damaged_file_that_cannot_be_removed_counts_as_empty(monkeypatch):
    def refuse(name):
        raise OSError("read-only")

    (disk := VirtualDisk()).replace(FILE_NAME, b"no database" * 100)
    monkeypatch.setattr(disk, "remove", refuse)
    with closing(EpochStore(disk)) as store:
        with pytest.raises(Corrupt):
            store.open()
        with pytest.raises(Corrupt):
            store.require_sound()
        store.erase()
        assert not store.open()
        with pytest.raises(OSError, match="cannot be written"):
            fill(store, 3)
        check(store, 3)


def test_a_flipped_bit_never_gives_a_wrong_value():
    with reopened(disk := VirtualDisk()) as store:
        fill(store, 100)
    whole, noticed = disk.snapshot(), 0
    for seed in range(400):
        disk.restore(whole)
        disk.flip_bits(Random(seed), 2)
        noticed += 1
        with suppress(Corrupt), closing(EpochStore(disk)) as store:
            check(store, 100 if store.open() else 0)
            noticed -= 1
    assert noticed > 50
    store.erase()
    assert FILE_NAME not in disk.files


def test_running_totals_follow_changes_in_any_block_and_a_restart(disk):
    random, rows = np.random.default_rng(1), np.zeros((700, 2))
    with reopened(disk) as store:
        totals = RunningTotals(store, "totals", 2)
        for number in [*range(0, 700, 2), 3, 400, 130]:
            totals[number] = rows[number] = random.normal(size=2)
            assert totals.before(np.array([700]))[0] == pytest.approx(rows.sum(axis=0))
        asyncio.run(store.save(AtOnce()))
    with reopened(disk) as store:
        before = RunningTotals(store, "totals", 2).before(np.arange(701))
    assert before[1:] == pytest.approx(rows.cumsum(axis=0))
    assert (before[127] == before[128]).all()  # Nothing lies between neighbours, not even a rounding error.


def test_a_value_that_is_read_ahead_needs_no_disk_and_never_hides_a_later_one(disk, monkeypatch):
    with closing(EpochStore(disk)) as store:
        values = store.mapping("values", str, cached=0)
        values.update({0: "first", 1: "old", 2: "old"})
        asyncio.run(store.save(AtOnce()))
        asyncio.run(values.read_ahead(AtOnce(lambda: values.update({1: "meanwhile"})), [0, 1, 2, 3]))
        values[2] = "afterwards"
        asyncio.run(store.save(AtOnce()))
        assert [values[1], values[2]] == ["meanwhile", "afterwards"]
        monkeypatch.setattr(store, "read", None)
        assert values[0] == "first"
