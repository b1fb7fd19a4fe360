"""The three parts that differ from beamloop's. `substitutes` puts them into a drill's processes."""

import math
from dataclasses import replace

import numpy as np

from beamloop.ledger.counting import epoch_join
from beamloop.ledger.indexing import dispatch
from beamloop.ledger.indexing.scheduler import Scheduler
from beamloop.ledger.judging import judge
from beamloop.ledger.judging.verdict_state import VerdictState
from beamloop.model.records import Kind
from beamloop.model.results import Call, Verdict
from beamloop.net.wire import as_bytes
from beamloop.refine import intake, protocol
from beamloop.refine.protocol import VECTOR_BYTES, Priority
from beamloop.sim.beamline import slots

DEVIATIONS = 1.96
LEAST_COUNT = 30  # The rule of thumb for a normal approximation.


class FirstInFirstOut(Scheduler):
    def urgent_epochs(self):
        return []

    def choose(self, credit, outstanding, stalled, most):
        orders = self._backfill(min(credit - sum(outstanding.values()), most), Priority.BACKFILL, stalled)
        return [order for order in orders if order.frames]


class FinishedCounts(VerdictState):
    """A binomial test at 95% on the frames and outcomes that are in, repeated at every update."""

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self._totals = {}

    def update(self, epoch_entries, changed):
        super().update(epoch_entries, changed)
        self._totals[epoch_entries.epoch.number] = epoch_entries.totals

    def verdict(self, number, against):
        hit, index = (
            _log_ratio(self._totals[number], self._totals[against], successes, trials)
            for successes, trials in (("usable_hits", "usable"), ("usable_indexed", "usable_refined"))
        )
        return Verdict(against, _call(*hit), _call(*index), _call(hit[0] + index[0], hit[1] + index[1]))

    def report(self, number):
        return replace(super().report(number), index_rate=None, yield_=None, resolution_a=None)


def _log_ratio(new, old, successes, trials):
    if min(new[trials], old[trials]) < LEAST_COUNT or not (new[successes] and old[successes]):
        return 0.0, math.inf
    ratio = new[successes] / new[trials] * old[trials] / old[successes]
    return math.log(ratio), sum(1 / each[successes] - 1 / each[trials] for each in (new, old))


def _call(difference: float, variance: float) -> Call:
    if abs(difference) <= DEVIATIONS * math.sqrt(variance):
        return "undecided"
    return "better" if difference > 0 else "worse"


def _send_whole_hits():
    """Each hit takes as many bytes across the link as the compressed pixels of the latest hits did."""
    take, pixel_bytes = epoch_join.EpochJoin.take_lot, [0]

    def note_size(source, lot):
        if lot.records.kind == Kind.FRAMES and (kept := lot.records.rows["pixel_bytes"]).any():
            pixel_bytes[0] = int(kept[kept > 0].mean())
        take(source, lot)

    def pack_with_pixels(hits, priority):
        return *protocol.pack_hits(hits, priority), np.zeros(len(hits.frames) * pixel_bytes[0], np.uint8)

    epoch_join.EpochJoin.take_lot, dispatch.pack_hits = note_size, pack_with_pixels


def _unpack_without_pixels(work, payload):
    return protocol.unpack_work(work, as_bytes(payload)[: sum(work.n_peaks) * VECTOR_BYTES])


def substitutes(host, cluster, node):
    if node.role == "ledger":
        dispatch.Scheduler, judge.VerdictState = FirstInFirstOut, FinishedCounts
        _send_whole_hits()
    elif node.role == "broker":
        intake.unpack_work = _unpack_without_pixels
    return slots.substitutes(host, cluster, node)
