"""Facts about every epoch, in memory and on the disk, follow the epochs' changes and outlast a restart."""

import asyncio

import numpy as np

from beamloop.ledger.counting.columns import Columns
from beamloop.net.epoch_store import BLOCK_ROWS, EpochStore
from beamloop.sim.virtual.disk import VirtualDisk
from tests.ledger.test_epoch_store import AtOnce, reopened


class Epochs(list):
    """Each epoch's entries are just a number here. It notes which epochs are read."""

    def __init__(self, values):
        super().__init__(values)
        self.read = set()

    def __getitem__(self, number):
        self.read.add(number)
        return super().__getitem__(number)


def in_memory(value):
    return value


def on_disk(value):
    return value


def summed(value):
    return value


def check(columns, epochs):
    values = [*epochs]
    assert columns.of(in_memory).tolist() == values
    assert columns.paged(on_disk).take(np.arange(len(values))).tolist() == values
    assert [*columns.paged(on_disk).backwards_before(200)] == [*enumerate(values[:200])][::-1]
    assert columns.total(summed) == sum(values)


def change(columns, epochs, values):
    for number, value in values.items():
        epochs[number] = value
    columns.outdate(values)


def save(columns, store):
    columns.fill()
    asyncio.run(store.save(AtOnce()))


def test_only_new_and_changed_epochs_are_read_also_after_a_restart():
    disk, epochs = VirtualDisk(), Epochs(range(300))
    with reopened(disk) as store:
        check(columns := Columns(epochs, store), epochs)
        change(columns, epochs, {5: 0, 299: 7})
        save(columns, store)
    with reopened(disk) as store:
        epochs.read.clear()
        epochs.append(9)
        change(columns := Columns(epochs, store), epochs, {0: 11, 130: 1})
        check(columns, epochs)
        assert epochs.read == {0, 130, 300}


def test_a_column_that_one_process_never_asks_for_misses_none_of_its_changes():
    disk, epochs = VirtualDisk(), Epochs(range(300))
    with reopened(disk) as store:
        check(columns := Columns(epochs, store), epochs)
        save(columns, store)
    with reopened(disk) as store:
        columns = Columns(epochs, store)
        for number in (3, 250):
            epochs.append(1)
            change(columns, epochs, {number: 0, len(epochs) - 1: 2})
            save(columns, store)
    with reopened(disk) as store:
        epochs.read.clear()
        Columns([], store).total(summed)  # As a question about a ledger's health may, while it starts.
        check(Columns(epochs, store), epochs)
        assert epochs.read == {3, 250, 300, 301}


def test_paged_columns_and_totals_keep_no_row_in_memory():
    columns = Columns(Epochs(range(100 * BLOCK_ROWS)), store := EpochStore())
    columns.paged(on_disk), columns.total(summed)
    assert sum(len(memory.data) for memory in store._memories.values()) < 500
