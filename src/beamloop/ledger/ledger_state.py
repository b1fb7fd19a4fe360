"""All that one ledger has counted, and the one step that brings it up to date.

`fold` never awaits, so whoever reads the epochs, or copies them, finds entries, slices and review in agreement.
"""

import asyncio
from collections.abc import Callable, Iterator

import numpy as np

from beamloop.config.cluster import Cluster
from beamloop.config.detector import RECORDS_KEPT_S
from beamloop.control.epoch_map import EpochMap
from beamloop.control.epoch_pages import ChangedEpochs
from beamloop.control.instrument import AGENT_WAIT_S
from beamloop.ledger.counting.capture_clock import CaptureClock, Place
from beamloop.ledger.counting.epoch_entries import EpochEntries
from beamloop.ledger.counting.epoch_join import BACKLOG_EPOCHS_A_FOLD, OLDER_PAGES_A_FOLD, Changes, EpochJoin
from beamloop.ledger.counting.frame_classifier import FrameClassifier
from beamloop.ledger.counting.lane_watch import LaneWatch
from beamloop.ledger.ingest.copy_places import CopyPlaces
from beamloop.ledger.ingest.log_follower import LogFollower
from beamloop.ledger.ingest.two_copy_quorum import TwoCopyQuorum
from beamloop.ledger.judging.calculations import Calculations
from beamloop.ledger.judging.judge import Judge
from beamloop.ledger.judging.process import JudgingProcess
from beamloop.ledger.publishing.advice_shown import AdviceShown
from beamloop.ledger.publishing.published_high_water import Progress
from beamloop.ledger.publishing.result_log import ResultLog
from beamloop.model.entries import Grid
from beamloop.model.epochs import Epoch, Watermark
from beamloop.model.records import Kind
from beamloop.net.epoch_store import EpochStore
from beamloop.net.host import Host
from beamloop.storage.batch import Lot
from beamloop.storage.batchset import BatchSet
from beamloop.storage.streams import stream_kind

UNKNOWN_AGE_S = 86_400.0
DATED_BY_EPOCHS = 500  # If so many in a row lack frames, the age is unknown.
PLAUSIBLE_AHEAD_S = 10.0  # No frame is this far ahead of a counter that was read lately.
READ_LATELY_S = 5.0
TIMER_S = 0.002  # How early a timer may fire.
SAVING_SLACK_S = 1.0  # A frame resent at the last moment still has to be saved and reported.


def _indexing_version(epoch_entries: EpochEntries) -> int:
    return epoch_entries.epoch.indexing.version


class LedgerState:
    def __init__(
        self,
        host: Host,
        cluster: Cluster,
        reader: FrameClassifier,
        store: EpochStore | None = None,
        judging: JudgingProcess | None = None,
    ) -> None:
        store = store or EpochStore()
        self.map = EpochMap(cluster.detector.rate_hz)
        reader.geometries = self.map.geometries
        self.clock = CaptureClock()
        self.join = join = EpochJoin(Grid.at(cluster.detector.rate_hz), reader, store)
        self.judge = Judge(
            join,
            cluster.verdicts,
            at_hutch=cluster.indexing.at_hutch,
            knobs=cluster.instrument.knobs,
            calculations=Calculations(judging),
        )
        join.columns.of(_indexing_version, np.int32)
        self.instrument = cluster.instrument
        self.advice = AdviceShown()
        self.lanes = LaneWatch()
        self.copy_places = CopyPlaces()
        self.reports = TwoCopyQuorum(BatchSet())
        self.following = LogFollower(host, cluster.nodes("edge"), self.reports, self._take, lambda: join.full)
        self.result_log = ResultLog(join, self.map, lambda: self.reports.counted() | self.following.deferred)
        self.unsaved: set[int] = set()  # Epochs that have changed since the last checkpoint.
        self.on_change: Callable[[Changes], None] | None = None
        self.on_take: Callable[[Lot], None] | None = None
        self.listeners: list[Callable[[Lot], None]] = []  # Each is told of every counted lot.
        self.on_fold: Callable[[], None] | None = None
        self.folded_at = host.now()
        self.fold_took_s = 0.0
        self.has_more = asyncio.Event()  # Set while the last fold has left rows for the next.
        self.batches_taken = 0
        self.folds_briefly = False  # It publishes, or must be able to take over at once.
        self._host = host
        self._backlog_due_at = host.now()
        self._fault: Exception | None = None
        self._window_s = cluster.detector.resend_window_s

    def restore(self, progress: Progress) -> None:
        """Call it once the store is open."""
        self.reports.accepted = progress.counted
        self.join.aside = progress.strays or self.join.aside
        self.join.restore()
        self.judge.restore()
        self.join.expire(progress.expired)
        self.join.expire_pixels(progress.pixels_expired)

    def apply_map(self, epochs: ChangedEpochs) -> None:
        """For `EpochMap.follow`."""
        self.join.apply_map(self._news_in(epochs.numbers), mark := self.map.watermark)
        self.join.leave_out(self.map.left_out)
        if mark:
            self.clock.hear(mark, self._host.now())

    def _news_in(self, numbers: list[int]) -> Iterator[Epoch]:
        """A scan of the map names every epoch. An old one is closed, so only a reindexing can have changed it."""
        known, epochs = self.join.entries_by_epoch, self.map.epochs
        count = len(known)
        old = [number for number in numbers if number < count and number not in known.recent]
        if old:
            versions, revised = self.join.columns.of(_indexing_version, np.int32), self.map.revised
            yield from (
                epochs[n] for n in old[:-1] if n in revised and epochs[n].indexing.version > versions[n]
            )
            yield epochs[old[-1]]  # It shows whether the map is another past's.
        unchanged = set(old)
        yield from (epochs[number] for number in numbers if number not in unchanged)

    def fold(self, older_pages: int = OLDER_PAGES_A_FOLD) -> None:
        """A fold that has failed may have done half of its work. So every later one fails too, whoever caught it."""
        self.join.store.require_sound()
        if self._fault:
            raise self._fault
        try:
            self._fold(older_pages)
        except Exception as error:
            self._fault = error
            raise

    def _fold(self, older_pages: int) -> None:
        self.folded_at = self._host.now()
        if self.on_fold:
            self.on_fold()
        if reached := self.join.take_reached(self.reports.accepted):
            self.following.await_again(reached & self.reports.accepted)
        # An expiry record may be read long before the frames that it speaks of.
        if self.following.caught_up():
            self.join.expire(self.join.expired)
        has_time = self.folded_at >= self._backlog_due_at and not self.judge.calculations.is_behind
        ration = BACKLOG_EPOCHS_A_FOLD if has_time else 0
        changes = self.judge.note(self.join.fold(ration if self.folds_briefly else None, older_pages))
        self.fold_took_s = self._host.now() - self.folded_at
        if self.join.backlog_taken:  # On a slow machine too, a backlog gets at most a third of the time.
            self._backlog_due_at = self.folded_at + 3 * self.fold_took_s
        (self.has_more.set if self.join.has_more else self.has_more.clear)()
        self.unsaved.update(changes)
        for number in changes:
            self.join.entries_by_epoch.make_recent(number)
        if self.on_change:
            self.on_change(changes)

    def pause_before_more_s(self) -> float:
        """After a fold that `has_more`. If the next came before the backlog's turn, it would take none of that."""
        until_turn_s = self._backlog_due_at - self._host.now()
        return max(self.fold_took_s, until_turn_s + TIMER_S if until_turn_s > 0 else 0.0)

    def out_of_reach(self) -> BatchSet:
        """The batches that an earlier ledger has counted, and that this one has neither read nor found to be lost."""
        return self.reports.owed() | self.following.deferred

    def lacks_saved_results(self) -> bool:
        """Whether the log may hold results that this ledger has not read."""
        return any(stream_kind(stream) == Kind.CONTROL_LOG for stream in self.out_of_reach().bounds)

    def past_resending(self) -> Place | None:
        """Frames before this can no longer be sent. None while this ledger knows itself to be behind.

        A frame may be saved at any time after its capture, so an unread batch may hold frames of any epoch.
        """
        return self._given_up_after(self._window_s)

    def past_sending_pixels(self) -> Place | None:
        """Like `past_resending`, for the pixels of hits. A lane keeps those for longer than raw frames."""
        return self._given_up_after(max(self._window_s, RECORDS_KEPT_S))

    def _given_up_after(self, kept_s: float) -> Place | None:
        if not self.following.caught_up() or self.following.deferred_news:
            return None
        place = self.clock.captured_before(self._host.now() - (kept_s + SAVING_SLACK_S))
        mark = self.map.watermark  # However old it is: only a gateway can take back that it holds frames.
        return min(place, Place(*mark.unsaved_from)) if place and mark and mark.unsaved_from else place

    def age_s(self, epoch: int) -> float:
        """The age of the newest 50 ms of frames that are mostly included.

        An epoch without any is as fresh as the last.
        """
        for number in range(epoch, max(epoch - DATED_BY_EPOCHS, -1), -1):
            if (epoch_entries := self.join.entries_by_epoch[number]).full_until:
                age_s = self.clock.age_s(epoch_entries.epoch.run, epoch_entries.full_until, self._host.now())
                return round(min(age_s, UNKNOWN_AGE_S), 4)
        return UNKNOWN_AGE_S

    def stray_alarms(self) -> tuple[str, str]:
        """Only a fresh counter proves that a sender is ahead of it. Otherwise it is the map that is behind.

        A counter that has waited in vain for an agent gives runs itself, of which an older watermark knows nothing.
        """
        ahead = ""
        if (mark := self._watermark_within(AGENT_WAIT_S)) and mark.lag_s < READ_LATELY_S:
            margin = round(PLAUSIBLE_AHEAD_S * self.join.grid.rate_hz)
            ahead = self.join.alarm_ahead(Place(mark.run, mark.captured + margin))
        return ahead, self.join.aside.alarm_passed()

    def _watermark_within(self, seconds: float) -> Watermark | None:
        heard_at = self.map.heard_at
        return self.map.watermark if heard_at is not None and self._host.now() < heard_at + seconds else None

    def _take(self, lot: Lot) -> None:
        self.batches_taken += len(lot.batches)
        self.join.take_lot(lot)
        self.result_log.take(lot.records)
        for note in self.listeners:
            note(lot)
        self.lanes.note(lot.records)
        if self.on_take:
            self.on_take(lot)
