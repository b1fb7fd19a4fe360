"""Answers `CompletenessQuery` with the last prediction, and has a new one made while somebody keeps asking.

Nothing is stored: a ledger that restarts or takes over reads the crystals again when it is first asked.
"""

import asyncio
import logging
import math
from collections import OrderedDict
from collections.abc import Callable, Hashable
from contextlib import closing
from dataclasses import dataclass, field
from typing import NoReturn

import msgspec
import zstandard

from beamloop.config.cluster import Cluster
from beamloop.errors import BeamloopError, Corrupt, InputError, Refused
from beamloop.ledger.completeness.crystals import SPOTTED, CrystalSample, StretchReader
from beamloop.ledger.completeness.queries import TOO_MANY_QUESTIONS, CompletenessAnswer, CompletenessQuery
from beamloop.ledger.counting.frame_classifier import distance_of
from beamloop.ledger.data_set_index import DataSet, data_set_of
from beamloop.ledger.ledger_state import LedgerState
from beamloop.ledger.queries.spare_time import SpareTime
from beamloop.ledger.queries.summary import beam_time_needed_s, indexed_and_expected
from beamloop.model.completeness import LEAST_AT_A_DISTANCE, Aim, Completeness, Prediction, State
from beamloop.model.epochs import Epoch
from beamloop.model.results import Interval
from beamloop.net.calls import Answer, Done
from beamloop.net.host import Host
from beamloop.refine import predicting
from beamloop.storage.client import LogClient
from beamloop.storage.files import fetch_file
from beamloop.storage.frame_range import RangeReader

log = logging.getLogger(__name__)

MAX_QUESTIONS, MAX_SAMPLES = 1024, 12  # The longest unused are forgotten. A sample takes up to 4 MB.
WANTED_FOR_S = 10.0  # After a question was last asked.
# Before the same one is worked out again, it rests for so many times the work that it took, within these bounds.
PAUSE_FACTOR, LEAST_PAUSE_S, LONGEST_PAUSE_S = 4, 3.0, 30.0
CENTRE_SILENT_AFTER_S = 3.0
LOOK_EVERY_S = 0.1
LATEST_INDEXED = 2000  # So many of the newest indexed frames give a tag's share of those to come.


@dataclass
class _Question:
    """One aim for one data set, with its last answer."""

    aim: Aim
    epoch: int  # Any of the data set.
    asked_at: float = 0.0
    due_at: float = 0.0
    progress: tuple[int, int] | None = None  # The data set's, when it was last worked out.
    cell: str = ""  # The file that it was worked out with.
    predicted: Prediction | None = None
    # `predicted` expects the detector to stay where it was in this epoch. None if too few crystals have met it there.
    placed_as: int | None = None
    as_of: float = 0.0
    reason: str = ""
    frames_a_crystal: float = 1.0  # Indexed frames of all tags, for each crystal of this tag.
    tag_share_ratio: float = 1.0  # The tag's share of the indexed frames so far, over its share lately.


@dataclass
class _Job:
    number: int
    encoded: bytes
    held_at: float = -math.inf
    answer: asyncio.Future[Prediction | str] = field(default_factory=asyncio.Future)


class CompletenessService:
    """One job is out at a time. It goes to another broker when its holder falls silent."""

    def __init__(
        self,
        host: Host,
        cluster: Cluster,
        ledger_state: LedgerState,
        edge_log: LogClient,
        active: Callable[[], bool],
        merging: Callable[[], bool],
    ) -> None:
        self._host = host
        self._edges = cluster.nodes("edge")
        self._ledger_state = ledger_state
        self._edge_log = edge_log
        self._active, self._merging = active, merging
        self._questions: OrderedDict[Hashable, _Question] = OrderedDict()
        self._samples: OrderedDict[Hashable, CrystalSample] = OrderedDict()
        self._masks: dict[str, bytes] = {}  # Those of the last job.
        self._job: _Job | None = None
        self._asked = asyncio.Event()
        self._centre_heard_at = host.now()

    def register(self, viewers: SpareTime, centre: SpareTime) -> None:
        viewers.call(CompletenessQuery, self._answer)
        centre.call(predicting.AskPredictionJob, self._offer)
        centre.call(predicting.AskJobPiece, self._piece)
        centre.call(predicting.Predicted, self._take)

    async def _answer(self, query: CompletenessQuery, _: memoryview) -> CompletenessAnswer:
        join, aim, now = self._ledger_state.join, query.aim, self._host.now()
        if not self._active() or join.unread or not 0 <= query.epoch < len(join.entries_by_epoch):
            raise Refused("The ledger is a standby, or is still reading the records. Try again in a moment.")
        epoch, data_set = join.entries_by_epoch[query.epoch].epoch, self._data_set(query.epoch)
        labels = dict.fromkeys(
            label for own in data_set.labels.values() or [epoch.tagging.labels] for label in own
        )
        tags = tuple(label for label in labels if data_set.has_tagged(label, "included_tags"))
        if aim.tag and aim.tag not in labels:
            raise InputError(
                f"This data set has no tag {aim.tag!r}. Its tags are: {', '.join(tags or labels) or 'none'}."
            )
        key = data_set.key, data_set.left_out, aim
        if key not in self._questions and len(self._asked_lately(now)) >= MAX_QUESTIONS:
            raise InputError(TOO_MANY_QUESTIONS.format(MAX_QUESTIONS, WANTED_FOR_S))
        question = self._questions.setdefault(key, _Question(aim, query.epoch))
        self._questions.move_to_end(key)
        question.epoch, question.asked_at = query.epoch, now
        if len(self._questions) > MAX_QUESTIONS:
            self._questions.popitem(last=False)
        self._asked.set()
        if data_set.newest and question.cell != data_set.cell():
            question.progress, question.reason = None, ""
        if (state := self._state(question, data_set)) == "current":
            question.as_of = now
        newest = data_set.newest.epoch if data_set.newest else epoch
        predicted, placed_as = question.predicted, question.placed_as
        has_moved = placed_as is None or self._place_of(
            join.entries_by_epoch[placed_as].epoch
        ) != self._place_of(newest)
        if predicted and predicted.outlook != "enough" and has_moved:
            predicted = msgspec.structs.replace(predicted, outlook="unknown", crystals_needed=None)
        return CompletenessAnswer(
            Completeness(
                newest.number,
                epoch.setting.get("sample"),
                aim,
                tags,
                predicted,
                round(now - question.as_of, 1) if question.predicted else None,
                state,
                question.reason if state == "failed" else "",
                *self._still_needed(question, predicted, data_set, query.least_crystals),
                data_set.knobs,
            )
        )

    def _asked_lately(self, now: float) -> list[_Question]:
        return [it for it in self._questions.values() if now < it.asked_at + WANTED_FOR_S]

    def _data_set(self, epoch: int) -> DataSet:
        join = self._ledger_state.join
        return data_set_of(join.entries_by_epoch[epoch], join, self._ledger_state.instrument)

    def _place_of(self, epoch: Epoch) -> Hashable:
        """Where the detector stood."""
        return self._ledger_state.join.reader.geometry_text(epoch), distance_of(epoch)

    def _placed_as(self, sample: CrystalSample) -> int | None:
        """The epoch of the newest crystals. None if the detector has moved, and too few have met it where it is."""
        stretches = [stretch for stretch in sample.stretches.values() if len(stretch.crystals)]
        place = self._place_of(newest := stretches[-1].epoch)
        here = sum(len(stretch.crystals) for stretch in stretches if self._place_of(stretch.epoch) == place)
        crystals = sum(len(stretch.crystals) for stretch in stretches)
        return newest.number if here >= min(LEAST_AT_A_DISTANCE, crystals) else None

    def _state(self, question: _Question, data_set: DataSet) -> State:
        facts, unchanged = data_set.facts, question.progress == data_set.progress
        if facts["is_indexed_again"].any():
            return "indexing_again"
        if question.reason:
            return "failed"
        if not facts["has_indexed"].any() or (unchanged and not question.predicted):
            return "no_crystals"
        if question.aim.tag and not data_set.has_tagged(question.aim.tag, "indexed_tags"):
            return "no_crystals"
        is_silent = self._host.now() > self._centre_heard_at + CENTRE_SILENT_AFTER_S
        if is_silent and (not unchanged or facts["has_unrefined"].any()):
            return "centre_silent"
        return "current" if unchanged else "working"

    def _still_needed(
        self,
        question: _Question,
        predicted: Prediction | None,
        data_set: DataSet,
        least_crystals: int,
    ) -> tuple[int | None, Interval | None]:
        ledger_state = self._ledger_state
        if predicted is None or predicted.crystals_needed is None or (newest := data_set.newest) is None:
            return None, None
        ledger_state.fold()
        more: float = max(predicted.crystals_needed, least_crystals) - predicted.crystals
        if math.isinf(more := more * question.tag_share_ratio if more > 0 else more):
            return None, None
        target = max(1, round((predicted.crystals + more) * question.frames_a_crystal))
        expected = indexed_and_expected(data_set.numbers, ledger_state.judge)[1]
        return target, beam_time_needed_s(newest, ledger_state.judge, target - expected)

    async def run(self) -> NoReturn:
        while True:
            await self._asked.wait()
            now = self._host.now()
            if not (wanted := self._asked_lately(now)):
                self._asked.clear()
            elif (question := min(wanted, key=lambda it: it.due_at)).due_at <= now:
                try:
                    await self._renew(question)
                except BeamloopError as error:
                    log.warning("completeness is not predicted for now: %s", error)
                except Exception:  # A prediction changes no count, so it must not end the counting.
                    log.exception("completeness cannot be predicted")
                answered = question.predicted or question.reason
                pause_s = PAUSE_FACTOR * (self._host.now() - now) if answered else 0.0
                question.due_at = self._host.now() + min(max(pause_s, LEAST_PAUSE_S), LONGEST_PAUSE_S)
            await asyncio.sleep(LOOK_EVERY_S)

    async def _renew(self, question: _Question) -> None:
        data_set, began = self._data_set(question.epoch), self._host.now()
        state = self._state(question, data_set)
        # While epochs are indexed again, the last figures stand, as those of a result do.
        if state in ("current", "no_crystals") or (state == "indexing_again" and question.predicted):
            return
        if not data_set.newest or began > self._centre_heard_at + CENTRE_SILENT_AFTER_S:
            return
        cell = data_set.cell()  # It may be corrected during the reading.
        key = data_set.key, data_set.left_out, question.aim.tag
        sample = self._samples.setdefault(key, CrystalSample(question.aim.tag))
        self._samples.move_to_end(key)
        if len(self._samples) > MAX_SAMPLES:
            self._samples.popitem(last=False)
        edges = self._host.membership.members.known.read(self._edges)
        with closing(RangeReader(self._host, edges, partial=True)) as ranges:
            await sample.refresh(data_set, StretchReader(self._ledger_state.join, self._edge_log, ranges))
        if self._data_set(question.epoch).left_out != key[1]:  # It changed during the reading.
            self._samples.pop(key, None)
            return
        stretches = sample.stretches.values()
        if used := sum(len(it.crystals) for it in stretches):
            total = round(sample.indexed * sample.tag_share() * used / sum(it.frames for it in stretches))
            job = await self._job_for(question.aim, cell, sample, total)
            if (answer := await self._at_the_centre(job)) is None:
                return
            if isinstance(answer, str):
                question.progress, question.cell, question.reason = None, cell, answer
                return
            question.predicted, question.placed_as, question.reason = answer, self._placed_as(sample), ""
            lately = sample.tag_share(LATEST_INDEXED)
            question.frames_a_crystal = sample.indexed / max(total, 1)
            question.tag_share_ratio = sample.tag_share() / lately if lately else math.inf
        else:
            question.predicted, question.reason = None, ""
        question.progress, question.cell, question.as_of = data_set.progress, cell, began

    async def _job_for(self, aim: Aim, cell: str, sample: CrystalSample, total: int) -> predicting.Job:
        reader = self._ledger_state.join.reader
        geometries: dict[str, int] = {}
        crystals: dict[int, tuple[Epoch, list[bytes]]] = {}
        for (number, _), stretch in sample.stretches.items():
            if len(stretch.crystals):
                crystals.setdefault(number, (stretch.epoch, []))[1].append(stretch.crystals.tobytes())
        parts, masks = [], dict[str, bytes]()
        for epoch, pieces in crystals.values():
            text = reader.geometry_text(epoch) or reader.geometry_of(epoch).text()
            place = geometries.setdefault(text, len(geometries))
            if mask := epoch.setup.files.get("mask.npy", "") if epoch.setup else "":
                masks[mask] = masks.get(mask) or self._masks.get(mask) or await self._fetch_mask(mask)
            parts.append(predicting.Part(place, distance_of(epoch), b"".join(pieces), mask))
        self._masks = masks
        spotted = [each for stretch in sample.stretches.values() for each in stretch.spotted]
        some = spotted[:: max(1, len(spotted) // (2 * SPOTTED))]
        return predicting.Job(aim, cell, [*geometries], parts, some, total, masks)

    async def _fetch_mask(self, name: str) -> bytes:
        if (batches := self._ledger_state.map.files.get(name)) is None:
            raise Corrupt(f"The epoch map lacks the mask {name}.")
        return await self._host.offload(zstandard.compress, await fetch_file(self._edge_log, name, batches))

    async def _at_the_centre(self, job: predicting.Job) -> Prediction | str | None:
        """None if the centre has fallen silent."""
        out = self._job = _Job(self._host.random.getrandbits(62) + 1, msgspec.msgpack.encode(job))
        try:
            while not out.answer.done() and self._host.now() < self._centre_heard_at + CENTRE_SILENT_AFTER_S:
                await asyncio.wait([out.answer], timeout=LOOK_EVERY_S)
            return out.answer.result() if out.answer.done() else None
        finally:
            self._job = None

    async def _offer(self, ask: predicting.AskPredictionJob, _: memoryview) -> predicting.PredictionJob:
        now = self._centre_heard_at = self._host.now()
        if ask.holding:
            self._held(ask.holding).held_at = now
        elif (job := self._job) and now > job.held_at + CENTRE_SILENT_AFTER_S:
            job.held_at = now
            return predicting.PredictionJob(job.number, len(job.encoded), self._merging())
        return predicting.PredictionJob(merging=self._merging())

    async def _piece(self, ask: predicting.AskJobPiece, _: memoryview) -> Answer:
        return Done(), [self._held(ask.number).encoded[ask.offset : ask.offset + predicting.PIECE_BYTES]]

    async def _take(self, predicted: predicting.Predicted, _: memoryview) -> Done:
        self._held(predicted.number).answer.set_result(predicted.answer)
        return Done()

    def _held(self, number: int) -> _Job:
        if self._job is None or self._job.number != number or self._job.answer.done():
            raise Refused("That prediction is no longer wanted.")
        return self._job
