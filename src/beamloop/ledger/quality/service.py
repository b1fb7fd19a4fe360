"""Answers `QualityQuery` with the last figures that a broker has sent, and names the broker for each data set.

A data set is merged from the first question about it. Nothing is stored: brokers tell a new ledger what they hold.
"""

import math
from collections.abc import Callable
from dataclasses import dataclass, field

import numpy as np
from msgspec.structs import replace

from beamloop.config.cluster import Cluster
from beamloop.errors import InputError, Refused
from beamloop.ledger.completeness.queries import TOO_MANY_QUESTIONS
from beamloop.ledger.counting.epoch_entries import EpochEntries
from beamloop.ledger.data_set_index import DataSet, keep_columns
from beamloop.ledger.ledger_state import LedgerState
from beamloop.ledger.quality.listing import Listing, rows_of, tags_of
from beamloop.ledger.quality.queries import NO_ARCHIVE, QualityAnswer, QualityQuery
from beamloop.ledger.queries.spare_time import SpareTime
from beamloop.model.quality import MergeReport, MergeState
from beamloop.model.records import Table
from beamloop.net.calls import Answer, Done
from beamloop.net.host import Host
from beamloop.refine.quality import protocol
from beamloop.refine.quality.protocol import MAX_DATA_SETS, Extent, Figures, MergedFigures, Question

MAX_QUESTIONS = (
    256  # Of one data set. The one that was asked longest ago is forgotten, once it is not wanted.
)
MAX_REMEMBERED = 256  # Data sets whose last figures are kept.
WANTED_FOR_S = 10.0  # After a question was last asked.
CENTRE_SILENT_AFTER_S = 3.0
# A data set then goes to another broker, which must integrate it all again. So this outlasts a short break of the link.
BROKER_GONE_AFTER_S = 10.0
UNSETTLED = (
    "The sample's earliest hits decide between its possible indexings, and some are still to be indexed."
)


@dataclass
class _Asked:
    at_s: float
    answer: MergedFigures | None = None
    is_met: bool = False  # When it was last asked, there was nothing left to merge.


@dataclass
class _Wanted:
    epoch: int  # Any of the data set.
    broker: str = ""
    questions: dict[Question, _Asked] = field(default_factory=dict)
    turn_s: float | None = None  # Since when it has been one of those that are merged.
    anchors: tuple[protocol.Anchor, ...] = ()
    anchored_s: float = -math.inf  # Earlier plans had other anchors.
    unsettled: int | None = None  # The epoch whose backfill may change them.
    cell: str = ""
    cell_since_s: float = -math.inf  # Earlier plans had another cell file.
    fullest: tuple[int, Extent] = (0, Extent())  # The most frames that figures have had.

    def note_cell(self, cell: str, now: float) -> None:
        if cell != self.cell:
            self.cell, self.cell_since_s = cell, now
            for asked in self.questions.values():
                asked.answer = None

    def has_caught_up(self, answer: MergedFigures, rows: Callable[[], Table]) -> bool:
        """Notes a new answer. False while a merge that has begun again holds less than earlier figures showed."""
        frames, (most, extent) = answer.figures.integrated, self.fullest
        if frames < most and not answer.is_whole and _still_stands(extent, rows()):
            return False
        self.fullest = frames, answer.extent
        return True

    def note_anchors(self, anchors: tuple[protocol.Anchor, ...], now: float) -> None:
        if anchors != self.anchors:
            self.anchors, self.anchored_s = anchors, now

    def asked_lately(self, now: float) -> list[Question]:
        return [question for question, it in self.questions.items() if now < it.at_s + WANTED_FOR_S]

    def open_questions(self, now: float) -> list[_Asked]:
        return [it for it in self.questions.values() if not it.is_met and now < it.at_s + WANTED_FOR_S]

    def has_had_its_turn(self, now: float) -> bool:
        return all(
            it.answer
            and it.answer.at_s >= (self.turn_s or 0)
            and (it.answer.is_whole or it.answer.figures.reason)
            for it in self.open_questions(now)
        )


class QualityService:
    """One broker merges a data set. It keeps it until it is silent or without workers, and another one is not.

    A move costs all integration so far. So after any time in which another ledger may have named a broker, this one
    goes by what the brokers say that they hold.
    """

    def __init__(
        self, host: Host, cluster: Cluster, ledger_state: LedgerState, active: Callable[[], bool]
    ) -> None:
        self._host, self._ledger_state, self._active = host, ledger_state, active
        self._archives, self._brokers = cluster.nodes("archive"), {it.name for it in cluster.nodes("broker")}
        self._wanted: dict[str, _Wanted] = {}  # By key. The one that was asked about longest ago comes first.
        self._heard_at: dict[str, float] = {}  # By broker, since `_centre_back_at`.
        self._had_workers_at: dict[str, float] = {}  # By broker.
        self._polarisations: dict[str, float] = {}  # By broker.
        self._centre_back_at = -math.inf  # When a broker was first heard after none had been.
        self._began_at = host.now()  # Before it, no merge was wanted or this was a standby.
        self._listing = Listing(ledger_state, self._epoch_entries)
        keep_columns(ledger_state.join, ledger_state.instrument)

    def register(self, viewers: SpareTime, centre: SpareTime) -> None:
        viewers.call(QualityQuery, self._answer)
        centre.call(protocol.AskDataSetPlans, self._plans)
        centre.call(MergedFigures, self._take)
        self._listing.register(centre)

    def is_wanted(self) -> bool:
        """Whether brokers should ask for plans."""
        return bool(self._wanted and self._host.membership.members.known.read(self._archives))

    def awaited_epochs(self) -> set[int]:
        """Those whose backfill an MTZ file has to wait for."""
        now = self._host.now()
        return {
            it.unsettled for it in self._wanted.values() if it.unsettled is not None and it.asked_lately(now)
        }

    def _require_active(self) -> None:
        if not self._active() or self._ledger_state.join.unread:
            raise Refused("The ledger is a standby, or is still reading the records. Try again in a moment.")

    def _epoch_entries(self, epoch: int) -> EpochEntries:
        self._require_active()
        if not 0 <= epoch < len(entries_by_epoch := self._ledger_state.join.entries_by_epoch):
            raise Refused(f"The ledger does not know epoch {epoch} yet. Try again in a moment.")
        return entries_by_epoch[epoch]

    async def _answer(self, query: QualityQuery, _: memoryview) -> Answer:
        data_set, aim, now = self._listing.data_set(query.epoch), query.aim, self._host.now()
        epoch_entries = self._epoch_entries(query.epoch)
        tags = tags_of(data_set) or epoch_entries.epoch.tagging.labels or ("",)
        if aim.tag and aim.tag not in tags:
            known = ", ".join(filter(None, tags)) or "none"
            raise InputError(f"This data set has no tag {aim.tag!r}. Its tags are: {known}.")
        question = Question(
            replace(aim, half_width=None), tags.index(aim.tag) if aim.tag else None, query.mtz
        )
        if not self._wanted:
            self._began_at = now
        wanted = self._wanted.get(key := repr(data_set.key)) or _Wanted(query.epoch)
        if question not in wanted.questions and len(wanted.asked_lately(now)) >= MAX_QUESTIONS:
            raise InputError(TOO_MANY_QUESTIONS.format(MAX_QUESTIONS, WANTED_FOR_S))
        self._wanted.pop(key, None)
        asked = wanted.questions.pop(question, None) or _Asked(now)
        if asked.answer and asked.answer.figures.reason and now >= asked.at_s + WANTED_FOR_S:
            asked.answer = None  # Nobody has looked since whether that trouble lasts.
        wanted.epoch, asked.at_s = query.epoch, now
        wanted.questions = dict([*wanted.questions.items(), (question, asked)][-MAX_QUESTIONS:])
        self._wanted = dict([*self._wanted.items(), (key, wanted)][-MAX_REMEMBERED:])

        if data_set.newest:
            wanted.note_cell(data_set.cell(), now)
        rows, answer, is_unsettled = rows_of(data_set), asked.answer, False
        if answer and not _still_stands(answer.extent, rows):
            answer = None  # It rests on a geometry or a cell that has been corrected since.
        if answer and answer.figures.quality and answer.figures.quality.ambiguity != "none":
            wanted.note_anchors(self._listing.anchors(data_set), now)
            if answer.at_s < wanted.anchored_s:  # Its indexing may no longer be the sample's.
                answer = replace(answer, is_whole=False, figures=replace(answer.figures, mtz=b""))
            wanted.unsettled = self._listing.unsettled_epoch(data_set)
            is_unsettled = wanted.unsettled is not None
        figures = answer.figures if answer else Figures()
        has_archive = self._host.membership.members.known.read(self._archives)
        reason = figures.reason if has_archive else NO_ARCHIVE
        state = "failed" if reason else self._state(data_set, Extent.of(rows), aim.tag, answer)
        asked.is_met = state in ("current", "no_crystals")
        if wanted.turn_s is None:
            self._give_turn(wanted, is_needed=not asked.is_met)
        if wanted.turn_s is None and not asked.is_met:
            reason = (
                reason or f"It waits for its turn, since {MAX_DATA_SETS} other data sets are being merged."
            )
        if is_unsettled and query.mtz:
            figures, reason = replace(figures, mtz=b""), reason or UNSETTLED
        without_pixels = int(data_set.facts["without_pixels"].sum())
        report = MergeReport(
            (data_set.newest or epoch_entries).epoch.number,
            epoch_entries.epoch.setting.get("sample"),
            data_set.knobs,
            aim,
            tags if any(tags) else (),
            state,
            reason,
            round(0.0 if state == "current" else max(now - answer.at_s, 0.0), 1) if answer else None,
            data_set.mergeable + without_pixels,
            figures.integrated,
            figures.broken,
            without_pixels,
            figures.quality,
        )
        body, payload = protocol.body_and_payload(figures.mtz)
        return QualityAnswer(report, body), [payload]

    def _give_turn(self, wanted: _Wanted, *, is_needed: bool) -> None:
        """If there is room. One that is needed also displaces one that has had its answers, if possible an idle one."""
        now, merged = self._host.now(), [it for it in self._wanted.values() if it.turn_s is not None]
        if len(merged) >= MAX_DATA_SETS:
            if not (done := [it for it in merged if is_needed and it.has_had_its_turn(now)]):
                return
            displaced = min(done, key=lambda it: len(it.open_questions(now)))
            displaced.turn_s, displaced.broker = None, ""
        wanted.turn_s = now

    def _state(self, data_set: DataSet, extent: Extent, tag: str, answer: MergedFigures | None) -> MergeState:
        if data_set.facts["is_indexed_again"].any():
            return "indexing_again"
        if not data_set.mergeable or (tag and not data_set.has_tagged(tag, "indexed_tags")):
            return "no_crystals"
        if answer and answer.is_whole and answer.extent == extent:
            return "current"
        return "centre_silent" if self._centre_is_silent() else "working"

    def _centre_is_silent(self) -> bool:
        return self._host.now() > max([self._began_at, *self._heard_at.values()]) + CENTRE_SILENT_AFTER_S

    async def _plans(self, ask: protocol.AskDataSetPlans, _: memoryview) -> protocol.DataSetPlans:
        now = self._host.now()
        if not self._active():
            self._heard_at, self._began_at = {}, now
        self._require_active()
        if self._centre_is_silent() or not self._heard_at:
            self._heard_at, self._centre_back_at = {}, now
            for wanted in self._wanted.values():
                wanted.broker = ""
        self._heard_at[ask.broker] = now
        if self._polarisations.get(ask.broker) != ask.polarisation:
            self._polarisations[ask.broker] = ask.polarisation
            self._forget_answers_of(ask.broker)
        if ask.has_workers:
            self._had_workers_at[ask.broker] = now
        for key, epoch in ask.held.items():
            if key not in self._wanted and epoch < len(self._ledger_state.join.entries_by_epoch):
                self._give_turn(self._wanted.setdefault(key, _Wanted(epoch)), is_needed=False)
        plans = []
        for key, wanted in list(self._wanted.items()):
            wanted.questions = {
                question: asked
                for question, asked in wanted.questions.items()
                if not question.mtz or now < asked.at_s + WANTED_FOR_S
            }
            if wanted.turn_s is not None and self._is_for(ask, wanted, key in ask.held):
                data_set = self._listing.data_set(wanted.epoch)
                if repr(data_set.key) != key:  # Its cell has been corrected.
                    del self._wanted[key]
                elif data_set.newest and self._host.membership.members.known.read(self._archives):
                    wanted.broker = ask.broker
                    plans.append(self._plan(wanted, data_set, now))
        return protocol.DataSetPlans(plans, self._host.membership.members.known)

    def _plan(self, wanted: _Wanted, data_set: DataSet, now: float) -> protocol.Plan:
        wanted.note_cell(data_set.cell(), now)
        wanted.note_anchors(self._listing.anchors(data_set), now)
        rows = rows_of(data_set)
        return protocol.Plan(
            repr(data_set.key),
            wanted.cell,
            int(data_set.numbers[0]),
            tags_of(data_set),
            Extent.of(rows),
            protocol.block_digests(rows).tobytes(),
            wanted.asked_lately(now),
            now,
            wanted.anchors,
        )

    def _forget_answers_of(self, broker: str) -> None:
        for asked in (it for wanted in self._wanted.values() for it in wanted.questions.values()):
            if asked.answer and asked.answer.broker == broker:
                asked.answer = None

    def _is_for(self, ask: protocol.AskDataSetPlans, wanted: _Wanted, holds_it: bool) -> bool:
        if not wanted.broker and (holds_it or self._brokers <= self._heard_at.keys()):
            return True
        as_good_at = self._had_workers_at if ask.has_workers else self._heard_at
        worse_since = max(as_good_at.get(wanted.broker, -math.inf), self._centre_back_at)
        return ask.broker == wanted.broker or self._host.now() > worse_since + BROKER_GONE_AFTER_S

    async def _take(self, answer: MergedFigures, mtz: memoryview) -> Done:
        wanted = self._wanted.get(answer.key)
        if not wanted or wanted.broker != answer.broker or answer.at_s < wanted.cell_since_s:
            return Done()
        if asked := wanted.questions.get(answer.question):
            has_caught_up = wanted.has_caught_up(
                answer, lambda: rows_of(self._listing.data_set(wanted.epoch))
            )
            file = (answer.figures.mtz or bytes(mtz)) if has_caught_up else b""
            asked.answer = replace(answer, figures=replace(answer.figures, mtz=file))
        return Done()


def _still_stands(extent: Extent, rows: Table) -> bool:
    """Whether the data set with these EPOCH_ROWs still has the epochs of an earlier extent, in the same versions."""
    end = np.searchsorted(rows["number"], extent.last_epoch, "right")
    return Extent.of(rows[:end]).versions == extent.versions
