"""Which broker the ledger asks to merge a data set."""

import asyncio
from types import SimpleNamespace

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from beamloop.api.client import quality_client
from beamloop.api.recent import Recent
from beamloop.api.wording.quality_wording import worded_merge
from beamloop.config.instrument import InstrumentConfig
from beamloop.errors import InputError, Refused, Unreachable
from beamloop.ledger.counting.epoch_entries import EpochEntries
from beamloop.ledger.counting.epoch_join import EpochJoin
from beamloop.ledger.quality.queries import QualityQuery
from beamloop.ledger.quality.service import QualityService
from beamloop.model.completeness import Aim
from beamloop.model.entries import SLICE, Grid
from beamloop.model.epochs import Epoch
from beamloop.model.indexing import Indexing
from beamloop.model.quality import ANCHOR_FRAMES
from beamloop.refine.quality.epoch_list import EpochList
from beamloop.refine.quality.merger import Merger
from beamloop.refine.quality.order import Order
from beamloop.refine.quality.protocol import (
    BLOCK_EPOCHS,
    EPOCH_ROW,
    AskDataSetPlans,
    DataSetPlans,
    Extent,
    Figures,
    block_digests,
)
from tests.ledger.hutch import CELL, RATE_HZ, READER


class Ledger:
    """One that has been asked about a data set. The brokers are `a` and `b`."""

    def __init__(self, delays=1):
        self.now, self.is_active, join = 0.0, True, EpochJoin(Grid.at(RATE_HZ), READER)
        join.apply_map(
            [Epoch(n, "steady", 1, 10 * n, 10 * n + 10, {"delay": n}) for n in range(delays)], None
        )
        members = SimpleNamespace(members=SimpleNamespace(known=SimpleNamespace(read=list)))
        self._service = QualityService(
            SimpleNamespace(now=lambda: self.now, membership=members),
            SimpleNamespace(nodes=lambda role: [SimpleNamespace(name=name) for name in "ab"]),
            SimpleNamespace(join=join, instrument=InstrumentConfig("")),
            lambda: self.is_active,
        )
        self.join = join
        self.ask(0)

    def change(self, number, **fields):
        epoch_entries = self.join.entries_by_epoch[number]
        epoch_entries.epoch = replace(epoch_entries.epoch, **fields)
        self.join.columns.outdate([number])

    def ask(self, epoch, mtz=False, **aim):
        answer, [payload] = asyncio.run(self._service._answer(QualityQuery(epoch, Aim(**aim), mtz), None))
        return answer.report, answer.mtz or payload

    def merge_all(self, mtz=b"", frames=5, is_whole=True, **figures):
        """As broker `a`, which answers every question of its plans."""

        async def exchange(answer, payload, timeout_s):
            assert len(answer.figures.mtz) < 16 << 20
            return SimpleNamespace(message=await self._service._take(answer, memoryview(payload)))

        for plan in asyncio.run(self._service._plans(AskDataSetPlans("a", {}), None)).plans:
            order = Order(plan, SimpleNamespace(exchange=exchange), "a")
            for question in plan.questions:
                asyncio.run(order.report(plan, question, Figures(frames, mtz=mtz, **figures), is_whole))
        return order

    def plans(self, broker, held=(), after_s=0.5, has_workers=True):
        self.now += after_s
        ask = AskDataSetPlans(broker, dict.fromkeys(held, 0), has_workers)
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


def test_a_merge_leaves_a_broker_without_workers_for_one_that_has_some():
    keys = (ledger := Ledger()).first_plans("a")
    for has_workers in False, True:
        for _ in range(12):
            given = ledger.plans("a", keys, has_workers=False), ledger.plans("b", has_workers=has_workers)
        assert given == (([], keys) if has_workers else (keys, []))


@pytest.fixture
def crystals(monkeypatch):
    monkeypatch.setattr("beamloop.ledger.data_set_index.mergeable", lambda _: 5)


def test_more_data_sets_than_are_merged_at_once_take_turns(crystals):
    (ledger := Ledger(delays=20)).first_plans("a")
    for _ in range(4):
        states = [ledger.ask(epoch)[0].state for epoch in range(20)]
        assert len(ledger.plans("a")) == 8
        ledger.merge_all()
    assert states == ["current"] * 20


def test_a_large_mtz_file_gets_through(crystals):
    (ledger := Ledger()).first_plans("a")
    ledger.ask(0, mtz=True)
    ledger.merge_all(mtz := bytes(40 << 20))
    assert len(ledger.ask(0, mtz=True)[1]) == len(mtz)


def test_a_merge_that_keeps_failing_says_why_until_it_succeeds(crystals):
    (ledger := Ledger()).first_plans("a")
    ledger.ask(0)
    order = ledger.merge_all()
    for state in "current", "failed":
        asyncio.run(order.report_failure(ExceptionGroup("", [OSError("No space left")])))
        assert (report := ledger.ask(0)[0]).state == state
    ledger.merge_all()
    assert "No space left" in report.reason and ledger.ask(0)[0].state == "current"


def test_a_broker_that_holds_an_unknown_epoch_still_gets_its_other_plans():
    keys = (ledger := Ledger()).first_plans("a")
    answer = asyncio.run(ledger._service._plans(AskDataSetPlans("a", {"other": 7}), None))
    assert [plan.key for plan in answer.plans] == keys


def test_a_broker_learns_the_members_from_its_plans():
    async def call(*_, **__):
        return DataSetPlans([], "the members")

    learnt = []
    host = SimpleNamespace(name="a", membership=SimpleNamespace(members=SimpleNamespace(learn=learnt.append)))
    asyncio.run(
        Merger(host, SimpleNamespace(detector=SimpleNamespace(polarisation=1.0)))._take_plans(
            SimpleNamespace(call=call), None
        )
    )
    assert learnt == ["the members"]


def test_an_answer_is_shared_only_by_those_who_asked_before_it_was_made():
    async def story():
        async def make():
            made.append(len(made))
            await asyncio.sleep(0)
            return made[-1]

        recent, made = Recent(), []
        return [await asyncio.gather(*(recent.fresh("key", make) for _ in range(3))) for _ in range(2)]

    assert asyncio.run(story()) == [[0, 0, 0], [1, 1, 1]]


def test_a_version_that_is_used_again_for_another_geometry_is_merged_anew(crystals):
    (ledger := Ledger()).first_plans("a")
    for geometry in "first", "after the store was rolled back":
        ledger.change(0, indexing=Indexing(1, geometry=geometry))
        report = ledger.ask(0)[0]
        assert (report.state, report.integrated) == ("working", 0)
        ledger.merge_all()
        assert ledger.ask(0)[0].state == "current"


def test_many_aims_all_get_their_figures_and_too_many_are_refused(crystals):
    (ledger := Ledger()).first_plans("a")
    for _ in range(2):
        states = {ledger.ask(0, multiplicity=n)[0].state for n in range(256)}
        ledger.merge_all()
    assert states == {"current"}
    with pytest.raises(InputError, match="fewer at a time"):
        ledger.ask(0, multiplicity=300)
    ledger.now += 11
    assert ledger.ask(0, multiplicity=300)[0].indexed == 5


def test_no_file_outlasts_its_anchors(crystals):
    (ledger := Ledger()).first_plans("a")
    ledger.ask(0, mtz=True)
    for anchor in "first", "second":
        ledger.merge_all(b"file", quality=SimpleNamespace(ambiguity="resolved"))
        assert ledger.ask(0, mtz=True)[1] == b"file"
        ledger.now += 1
        ledger._service._listing.anchors = lambda _, anchor=anchor: (anchor,)
        report, mtz = ledger.ask(0, mtz=True)
        assert (report.state, mtz) == ("working", b"")


@pytest.mark.parametrize(("shed_in", "waits"), [(0, True), (1, True), (2, False)])
def test_no_file_is_given_while_backfill_may_change_the_anchors(crystals, monkeypatch, shed_in, waits):
    (ledger := Ledger()).first_plans("a")
    slices = np.zeros(3, SLICE)
    slices["hits"] = slices["refined"] = slices["indexed"] = ANCHOR_FRAMES // 2
    monkeypatch.setattr(EpochEntries, "slices", slices)
    monkeypatch.setattr(
        EpochEntries, "totals", property(lambda _: {it: slices[it].sum() for it in SLICE.names})
    )
    ledger._service._listing.anchors = lambda _: ()
    ledger.ask(0, mtz=True)
    for shed in 1, 0:
        slices["hits"][shed_in] = slices["refined"][shed_in] + shed
        ledger.change(0)
        ledger.merge_all(b"file", quality=SimpleNamespace(ambiguity="resolved"))
        report, mtz = ledger.ask(0, mtz=True)
        expected = (b"", True, {0}) if waits and shed else (b"file", False, set())
        assert (mtz, "earliest hits" in report.reason, ledger._service.awaited_epochs()) == expected


def test_without_a_broker_a_client_is_not_told_that_nothing_is_merged(crystals, monkeypatch):
    (ledger := Ledger()).first_plans("a")
    ledger.ask(0)
    ledger.merge_all()
    ledger.now += 5
    monkeypatch.setattr(quality_client, "merged", lambda *_, **__: worded_merge(ledger.ask(0, mtz=True)[0]))
    assert ledger.ask(0)[0].state == "current"
    with pytest.raises(InputError, match=r"^There is no MTZ file\. The compute centre does not answer"):
        quality_client.mtz_file(None, 0, 0, "", "", least_frames=5)


def test_a_failure_that_nobody_has_looked_at_lately_is_not_repeated(crystals):
    (ledger := Ledger()).first_plans("a")
    ledger.ask(0)
    ledger.merge_all(reason="No worker.")
    assert ledger.ask(0)[0].state == "failed"
    ledger.plans("a", after_s=25)
    assert ledger.ask(0)[0].state == "working"


def test_a_merge_that_has_begun_again_gives_no_file_of_less_than_was_shown(crystals):
    (ledger := Ledger()).first_plans("a")
    ledger.ask(0)
    ledger.merge_all(frames=4, is_whole=False)
    ledger.ask(0, mtz=True)
    for frames, is_whole, file in (2, False, b""), (3, False, b""), (4, False, b"file"), (3, True, b"file"):
        ledger.merge_all(b"file", frames, is_whole)
        assert ledger.ask(0, mtz=True)[1] == file
    ledger.change(0, indexing=Indexing(1))
    ledger.merge_all(b"file", 1, is_whole=False)
    assert ledger.ask(0, mtz=True)[1] == b"file"


def test_a_client_takes_no_file_of_less_than_an_earlier_ledger_showed(monkeypatch):
    report = SimpleNamespace(figures="some", state="working", integrated=2, indexed=5)
    monkeypatch.setattr(quality_client, "merged", lambda *_, **__: report)
    with pytest.raises(Unreachable, match="2 of 5"):
        quality_client.mtz_file(None, 0, 0, "", "", least_frames=5)


def test_an_earlier_data_set_is_merged_in_the_space_group_of_the_samples_newest_cell_file(crystals):
    ledger, lower = Ledger(delays=2), CELL.replace("P 43 21 2", "P 4")
    ledger.change(0, cell=lower)
    ledger.ask(0)
    ledger.first_plans("a")
    for cell in lower, CELL:
        ledger.change(1, cell=cell)
        assert ledger.ask(0)[0].state == "working"
        assert ledger.merge_all().plan.cell == cell and ledger.ask(0)[0].state == "current"
    ledger.change(0, indexing=Indexing(1), superseded=((Indexing(), CELL),))
    assert ledger.merge_all().plan.cell == lower


def test_plans_and_answers_read_only_a_few_epochs(crystals, monkeypatch):
    class Watched(list):
        def __getitem__(self, number):
            read.add(number)
            return super().__getitem__(number)

        __iter__ = None

    monkeypatch.setattr("beamloop.ledger.quality.listing.mergeable_by_slice", lambda _: np.array([5]))
    ledger, read = Ledger(), set()
    epochs = [Epoch(n, "steady", 1, 10 * n, 10 * n + 10, {"delay": 0}) for n in range(1, 1000)]
    ledger.join.apply_map(epochs[:-1], None)
    ledger.first_plans("a")
    ledger.join.apply_map(epochs[-1:], None)
    ledger.join.entries_by_epoch = ledger.join.columns._entries_by_epoch = Watched(
        ledger.join.entries_by_epoch
    )
    plan = ledger.merge_all().plan
    assert ledger.ask(0)[0].indexed == 5000 and len(read) < 10
    assert len(msgspec.msgpack.encode(replace(plan, cell="", anchors=()))) < 300


def test_a_broker_asks_only_for_the_blocks_that_changed_and_drops_only_what_is_superseded():
    rows = np.zeros(1000, EPOCH_ROW)
    rows["number"], rows["count"] = 2 * np.arange(1000), np.arange(1000) % 2
    rows["version"], rows["content"] = np.random.default_rng(0).integers(1 << 64, size=(2, 1000), dtype="u8")

    def follow(rows):
        blocks = known.outdated_blocks(block_digests(rows).tobytes())
        superseded = known.replace(blocks, rows[np.isin(rows["number"] // BLOCK_EPOCHS, blocks)])
        unmerged = list(known.unmerged)
        known.unmerged.clear()
        assert known.extent() == Extent.of(rows)
        return blocks, superseded, unmerged

    known = EpochList()
    assert follow(rows) == ([*range(8)], [], [*range(2, 2000, 4)])
    assert follow(rows) == ([], [], [])
    rows["content"][200] += 1
    rows["version"][401] += 1
    assert follow(rows) == ([1, 3], [802], [400, 802])
    assert follow(rows[:895]) == ([6, 7], [*range(1790, 2000, 2)], [])
