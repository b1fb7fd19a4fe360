"""Tests of the checker and the simulation: each bug is planted in the real code, and must be caught by name."""

import asyncio
import dataclasses
import logging
from collections import Counter

import msgspec
import numpy as np
import pytest

from beamloop.api.feed import Feed
from beamloop.control import instrument, lease
from beamloop.control.agent import rules
from beamloop.control.log import watermarks
from beamloop.control.store import Update
from beamloop.edge.lane import Lane
from beamloop.ledger.counting import kernels
from beamloop.ledger.counting.epoch_join import EpochJoin
from beamloop.ledger.leading.publisher import Publisher
from beamloop.model.entries import Fact
from beamloop.model.records import Kind
from beamloop.net.experiment import Badge
from beamloop.sim.seeded import run
from beamloop.sim.seeded.faults import Focus
from beamloop.storage.hedge import abandon
from beamloop.storage.writer import Writer

MAX_SEEDS = 25


def acknowledge_before_sync(patch):
    store = Writer.store

    async def without_waiting(self, batches, **how):
        storing = asyncio.create_task(quietly(store(self, batches, **how)))
        asyncio.get_running_loop().call_later(10, abandon, storing)

    patch.setattr(Writer, "store", without_waiting)


async def quietly(work):
    await asyncio.gather(work, return_exceptions=True)


def one_copy(patch):
    patch.setattr(Writer, "store", lambda self, batches, **_: self._log.append(batches))


def acknowledge_on_rows_alone(patch):
    create = Lane.__init__

    def settling_with_the_rows(self, *arguments, **keywords):
        create(self, *arguments, **keywords)
        discard = self._rows.discard

        def acknowledged(ticket):
            discard(ticket)
            if block := self._outbox.settle(ticket, self._host.now()):
                self._on_saved(block.run, block.reported_info)

        self._rows.discard = acknowledged

    patch.setattr(Lane, "__init__", settling_with_the_rows)


def rows_beat_a_whole_record(patch):
    fold = kernels.fold_rows

    def keeping_rows(page, places, records, *rest):
        kept = places[page["facts"][places] & Fact.ROW_ALONE.value != 0]
        before, conflicts = page[kept], fold(page, places, records, *rest)
        page[kept] = before
        return conflicts

    patch.setattr(kernels, "fold_rows", keeping_rows)


def no_deduplication(patch):
    take, result = EpochJoin.take_lot, Publisher._result

    def counting_every_row(self, lot):
        if (records := lot.records).kind == Kind.FRAMES:
            vars(self).setdefault("rows", Counter()).update(
                (records.run, n) for n in records.rows["frame"].tolist()
            )
        take(self, lot)

    def with_repeats(self, *arguments):
        true = result(self, *arguments)
        frames = range(true.first_frame, true.first_frame + true.edge.coverage.captured)
        repeats = sum(
            max(0, vars(self._join).get("rows", Counter())[true.run, frame] - 1) for frame in frames
        )
        coverage = msgspec.structs.replace(true.edge.coverage, included=true.edge.coverage.included + repeats)
        return msgspec.structs.replace(true, edge=msgspec.structs.replace(true.edge, coverage=coverage))

    patch.setattr(EpochJoin, "take_lot", counting_every_row)
    patch.setattr(Publisher, "_result", with_repeats)


def epoch_by_arrival_time(patch):
    take = EpochJoin.take_lot

    def numbered_as_they_come(self, lot):
        if (records := lot.records).kind == Kind.FRAMES:
            arrived, rows = vars(self).setdefault("arrived", Counter()), records.rows.copy()
            rows["frame"] = arrived[records.run] + np.arange(len(rows))
            arrived[records.run] += len(rows)
            lot = lot._replace(records=dataclasses.replace(records, rows=rows))
        take(self, lot)

    patch.setattr(EpochJoin, "take_lot", numbered_as_they_come)


def publish_before_commit(patch):
    feeds, create, commit = [], Feed.__init__, lease.Lease.commit

    def listed(self, *arguments, **keywords):
        create(self, *arguments, **keywords)
        feeds.append(self)

    async def shown_first(self, writes):
        for feed in feeds:
            feed._apply(
                Update({key: value for key, value in writes.items() if key.startswith("results/")}, False)
            )
        await commit(self, writes)

    patch.setattr(Feed, "__init__", listed)
    patch.setattr(lease.Lease, "commit", shown_first)


def no_epoch_check(patch):
    check = rules.check_turn

    def against_any_epoch(command, turn):
        number = turn.epoch.number if turn.epoch else command.epoch
        return check(msgspec.structs.replace(command, epoch=number), turn._replace(move=None))

    patch.setattr(rules, "check_turn", against_any_epoch)


def no_fencing(patch):
    async def unconditional(self, writes):
        self._beat += 1
        holder = msgspec.structs.replace(self._holder, beat=self._beat)
        await self._store.commit({}, {**writes, self._key: msgspec.json.encode(holder)})

    answer = instrument.Router.call

    def deaf_to_terms(self, kind, handler):
        fenced = kind in (instrument.ReadKnobs, instrument.MoveKnobs, watermarks.KeepWatermark)
        answer(
            self,
            kind,
            (lambda it, rest: handler(msgspec.structs.replace(it, term=0), rest)) if fenced else handler,
        )

    patch.setattr(lease.Lease, "commit", unconditional)
    patch.setattr(instrument.Router, "call", deaf_to_terms)


def no_handover(patch):
    patch.setattr("beamloop.control.handover._better_connected", lambda *_: None)


def no_experiment_check(patch):
    patch.setattr(Badge, "agrees_with", lambda *_: True)


@pytest.mark.parametrize(
    ("plant", "focus", "caught_by"),
    [
        pytest.param(
            acknowledge_before_sync,
            Focus(("blackout",), ("edge",), sync_s=0.03),
            "Promise 1: every acknowledged",
            marks=pytest.mark.leaks_tasks,
        ),
        (one_copy, Focus(("wipe",), ("edge",)), "Promise 1: every acknowledged"),
        (
            acknowledge_on_rows_alone,
            Focus(("disks_full_of_pixels",), ("edge",)),
            "Promise 1: every acknowledged",
        ),
        (
            rows_beat_a_whole_record,
            Focus(("disks_full_of_pixels",), ("edge",)),
            "Final results say which hits",
        ),
        (no_deduplication, Focus(("pause",), ("edge",)), "Promise 2: final counts"),
        (epoch_by_arrival_time, Focus(("delay",), ("edge",)), "Promise 2: final counts"),
        (publish_before_commit, Focus(("kill",), ("ledger",)), "A result is committed"),
        (no_epoch_check, Focus(("kill",), ("worker",)), "Promise 5: a command against an outdated"),
        (no_fencing, Focus(("pause",), ("agent",)), "Promise"),
        (no_handover, Focus(("kill",), ("worker",)), "A leader that has lost a path"),
        (no_experiment_check, Focus(("kill",), ("worker",)), "Experiments never mix"),
    ],
)
def test_a_planted_bug_is_caught(plant, focus, caught_by, monkeypatch, caplog):
    caplog.set_level(logging.CRITICAL)
    if plant is not rows_beat_a_whole_record:  # That one shows only once pixels have been awaited for 60 s.
        monkeypatch.setattr(run, "DRAIN_S", 10.0)  # A broken cluster never comes to rest.
    plant(monkeypatch)
    for seed in range(MAX_SEEDS):
        report, _ = run.run_seed(seed, focus)
        if any(check.status == "failed" and check.name.startswith(caught_by) for check in report.checks):
            return
    pytest.fail(f"{MAX_SEEDS} seeds passed {caught_by!r}")
