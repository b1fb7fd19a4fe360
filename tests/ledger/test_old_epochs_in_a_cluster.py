"""A whole cluster in virtual time, in which an epoch is old as soon as two others have followed it."""

import asyncio

import pytest

from beamloop.ledger import ledger_state
from beamloop.ledger.counting import all_epochs
from beamloop.ledger.leading import result_saver
from beamloop.ledger.publishing import result_log
from beamloop.ledger.recovery import checkpointer
from tests.ledger.corrections import OTHER_CELL, Shift

pytestmark = pytest.mark.slow


@pytest.fixture
def put_away(monkeypatch):
    """The numbers of the epochs that any ledger has put away."""
    numbers, put = [], all_epochs.AllEpochs.put_away
    monkeypatch.setattr(
        all_epochs.AllEpochs, "put_away", lambda epochs, n: numbers.append(n) or put(epochs, n)
    )
    monkeypatch.setattr(all_epochs, "CACHED_OLD_EPOCHS", 1)
    monkeypatch.setattr(result_log, "RECENT_EPOCHS", 2)
    monkeypatch.setattr(result_saver, "LEAST_EPOCHS", 1)
    monkeypatch.setattr(result_saver, "OLD_EPOCHS_FORMAT", 1)
    monkeypatch.setattr(checkpointer, "CHECKPOINT_EVERY_S", 0.5)
    monkeypatch.setattr(ledger_state, "RECORDS_KEPT_S", 5.0)
    return numbers


def test_old_epochs_are_indexed_again_though_the_ledger_fails_over(put_away):
    async def story(shift):
        await shift.moves(3, 1)
        async with asyncio.timeout(30):
            while put_away.count(0) < 2:
                await asyncio.sleep(0.1)
        assert await shift.reindex(cell=OTHER_CELL)
        leader = await shift.active("ledger")
        await shift.faults.restart(next(node for node in shift.cluster.node if node.name == leader))
        await shift.until(lambda results: (results[0].state, results[0].indexing.version) == ("final", 1))

    assert Shift(1, story).play().final[0].indexing.version == 1


def test_every_promise_holds_amid_the_faults_of_a_seed(put_away):
    async def story(shift):
        """The seed's own clients steer."""

    Shift(2, story, scripted=False).play()
    assert put_away
