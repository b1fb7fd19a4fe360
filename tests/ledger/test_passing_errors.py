"""An error that may pass costs no checkpoint, and work that keeps failing shows in the node's health."""

import asyncio
import sqlite3
from contextlib import closing

import pytest

from beamloop.errors import Unreachable
from beamloop.ledger.leading.result_saver import ResultSaver
from beamloop.ledger.queries.messages import FrameAnswer, FrameQuery
from beamloop.net.database import Database, sealed
from beamloop.net.epoch_store import EpochStore
from beamloop.sim.virtual.disk import VirtualDisk
from tests.ledger.hutch import Hutch
from tests.ledger.test_failover import health, some_epochs


def cannot_open(*_):
    error = sqlite3.OperationalError("unable to open database file")
    error.sqlite_errorcode = sqlite3.SQLITE_CANTOPEN
    raise error


@pytest.mark.parametrize("passes", [True, False])
def test_a_checkpoint_that_cannot_be_read_is_erased_only_if_that_does_not_pass(monkeypatch, passes):
    hutch, erased, erase = Hutch(ledgers=1), [], EpochStore.erase
    monkeypatch.setattr(EpochStore, "erase", lambda store: erased.append(store) or erase(store))

    async def story():
        await some_epochs(hutch, 2, 3)
        hutch.world.kill("ledger0")
        with monkeypatch.context() as patch:
            patch.setattr(Database, "_connected", cannot_open)
            hutch.world.start("ledger0")
            await (asyncio.sleep(10) if passes else hutch.until(lambda: erased, 60))
        await hutch.finish()
        assert (await hutch.ask(FrameQuery(1, 77), FrameAnswer)).story.state == "included"
        assert len(erased) == (not passes)

    hutch.run(story)


def test_a_copy_for_another_ledger_that_cannot_be_opened_leaves_the_checkpoint_in_use(monkeypatch):
    disk = VirtualDisk()
    with closing(Database(disk, "file")) as database:
        database.add([sealed("table", 1, b"value")])
        database.commit()
        with monkeypatch.context() as patch, pytest.raises(OSError, match="unable to open"):
            patch.setattr(disk, "database", cannot_open)
            next(database.all_rows(100))
        database.commit()
        assert database.read("table", 1) == b"value"


def test_results_that_cannot_be_saved_raise_an_alarm_until_they_are(monkeypatch):
    hutch = Hutch(ledgers=1)

    async def fail(*_):
        raise Unreachable("No two edge nodes take it.")

    async def story():
        with monkeypatch.context() as patch:
            patch.setattr(ResultSaver, "_save", fail)
            hutch.change()
            await asyncio.sleep(10)
            assert not (await health(hutch, "ledger0")).alarms
            await asyncio.sleep(30)
            (alarm,) = (await health(hutch, "ledger0")).alarms
            assert alarm.startswith("failing: Saving results") and "No two edge nodes" in alarm
        await hutch.finish()
        assert not (await health(hutch, "ledger0")).alarms

    hutch.run(story)
