"""Which broker the ledger asks to merge a data set."""

import asyncio
from types import SimpleNamespace

import pytest

from beamloop.config.instrument import InstrumentConfig
from beamloop.errors import Refused
from beamloop.ledger.counting.epoch_join import EpochJoin
from beamloop.ledger.quality.queries import QualityQuery
from beamloop.ledger.quality.service import QualityService
from beamloop.model.completeness import Aim
from beamloop.model.entries import Grid
from beamloop.model.epochs import Epoch
from beamloop.refine.quality.protocol import AskMergePlans
from tests.ledger.hutch import RATE_HZ, READER


class Ledger:
    """One that has been asked about a data set. The brokers are `a` and `b`."""

    def __init__(self):
        self.now, self.is_active, tally = 0.0, True, EpochJoin(Grid.at(RATE_HZ), READER)
        tally.apply_map([Epoch(0, "steady", 1, 0, 10, {})], None)
        members = SimpleNamespace(members=SimpleNamespace(known=SimpleNamespace(read=list)))
        self._service = QualityService(
            SimpleNamespace(now=lambda: self.now, unix_time=lambda: 0, membership=members),
            SimpleNamespace(nodes=lambda role: [SimpleNamespace(name=name) for name in "ab"]),
            SimpleNamespace(tally=tally, instrument=InstrumentConfig("")),
            lambda: self.is_active,
        )
        asyncio.run(self._service._answer(QualityQuery(0, Aim()), None))

    def plans(self, broker, held=(), after_s=0.5):
        self.now += after_s
        ask = AskMergePlans(broker, dict.fromkeys(held, 0))
        return [plan.key for plan in asyncio.run(self._service._plans(ask, None)).plans]

    def first_plans(self, broker):
        return next(keys for _ in range(30) if (keys := self.plans(broker)))


@pytest.mark.parametrize("away_s", [1, 60])
def test_a_ledger_that_leads_again_leaves_a_merge_with_the_broker_that_holds_it_now(away_s):
    keys = (ledger := Ledger()).first_plans("a")
    ledger.is_active = False
    with pytest.raises(Refused):
        ledger.plans("b", keys, away_s)
    ledger.is_active = True
    assert (ledger.plans("a"), ledger.plans("b", keys)) == ([], keys)


def test_a_new_ledger_waits_for_a_slow_broker_that_holds_the_merge():
    keys, ledger = Ledger().first_plans("b"), Ledger()
    assert not any(ledger.plans("a") for _ in range(12)) and ledger.plans("b", keys) == keys


def test_a_merge_begins_as_soon_as_every_broker_has_said_that_it_holds_none():
    ledger = Ledger()
    assert not ledger.plans("a") and ledger.plans("b") and not ledger.plans("a")
