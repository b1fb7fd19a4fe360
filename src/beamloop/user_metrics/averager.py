"""Takes one metric through every steady epoch, newest first, and through each from its start.

A step covers one second of frames. A metric that is behind covers several with one of them, drawn at random. Within
that second it tries frames in a random order for as long as it has time. Each value is weighted by the frames
that it stands for, so a second counts the same whether the function was quick or slow in it.
"""

import asyncio
import copy
import logging
import math
from collections import Counter
from collections.abc import Iterable
from itertools import islice
from typing import NoReturn

import numpy as np
import numpy.typing as npt
import xxhash
from msgspec.structs import replace

from beamloop.config.metrics import MetricConfig
from beamloop.control.epoch_map import EpochMap
from beamloop.errors import BeamloopError, InputError, Unreachable
from beamloop.model.epochs import Epoch
from beamloop.model.user_metrics import UserMetric
from beamloop.net.host import Host
from beamloop.user_metrics.frames import Frames, Second
from beamloop.user_metrics.function import Failure
from beamloop.user_metrics.runner import FunctionChanged, Runner
from beamloop.user_metrics.sampling import sample
from beamloop.user_metrics.saved import SavedSums
from beamloop.user_metrics.sums import EpochSums, Gap

log = logging.getLogger(__name__)

EPOCHS_AT_ONCE = 2  # So that an open epoch cannot hold up the earlier ones.
LEAST_ROUND_S = 0.4  # It bounds how fast the edge nodes are read.
RETRY_S = 3.0
BUDGET_S = 0.6, 10.0  # For the calls of one step: four of the last step's slowest, within these limits.
BACKFILL_STEPS = 32  # About so many seconds are read of an epoch that is far ahead of the metric.
# Seconds that lacked frames are read again: the newest so many of an epoch, each after twice its last wait.
KEPT_GAPS, FIRST_WAIT_S = 128, 2.0


class Averager:
    """Each metric has its own, so that a slow one holds up no other."""

    def __init__(
        self, host: Host, name: str, config: MetricConfig, runner: Runner, frames: Frames, epoch_map: EpochMap
    ) -> None:
        self.name = name
        self.trouble = ""
        self.saved = SavedSums(host, name)
        self.changed_at: dict[int, float] = {}  # By epoch, on the host's clock.
        self._host, self._config, self._runner, self._frames, self._map = (
            host,
            config,
            runner,
            frames,
            epoch_map,
        )
        self._takes_photons = False
        self._looks: dict[
            tuple[int, int], tuple[float, float]
        ] = {}  # By epoch and gap: when next, and the wait.
        self._slowest_s = self._round_s = 0.0
        self._first_unfinished = 0  # No epoch before this one has a second left.

    async def run(self) -> NoReturn:
        try:
            while True:
                began, trouble = self._host.now(), ""
                try:
                    await self._load()
                    self._round_s = sum([await self._step(epoch) for epoch in self._newest_unfinished()])
                    await self._fill_a_gap()
                except FunctionChanged:
                    continue
                except BeamloopError as error:
                    trouble = str(error)
                except OSError as error:
                    trouble = f"Its sums cannot be saved: {error.strerror}. Check the metric node's disk."
                if trouble and trouble != self.trouble:
                    log.warning("Metric %s: %s", self.name, trouble)
                self.trouble = trouble
                await asyncio.sleep(RETRY_S if trouble else began + LEAST_ROUND_S - self._host.now())
        finally:
            await self._runner.close()

    def shown(self, epochs: Iterable[int]) -> UserMetric:
        config, known = self._config, self._map.epochs
        noun = "stored blanks" if config.over == "blanks" and self._takes_photons else config.over
        means = {}
        for sums in filter(None, map(self._sums_of, sorted(epochs))):
            epoch = known[sums.epoch] if sums.epoch < len(known) else None
            complete = epoch is not None and epoch.first_frame + sums.passed == epoch.end_frame
            means[sums.epoch] = sums.shown(noun, (epoch and epoch.rate_hz) or self._frames.rate_hz, complete)
        return UserMetric(
            self.name, config.function, config.over, config.unit, self.saved.version, self.trouble, means
        )

    def _sums_of(self, number: int) -> EpochSums | None:
        """None if those that are saved belong to another past. That shows only once the map has been read."""
        sums, known = self.saved.epochs.get(number), self._map.epochs
        return sums if sums and (not known or (number < len(known) and sums.is_of(known[number]))) else None

    async def _load(self) -> None:
        loaded, config = await self._runner.load(), self._config
        if loaded.takes_photons and config.over == "frames":
            raise InputError(
                f"{config.function} takes photon counts, which are stored only for hits and one blank in a "
                'thousand. Set over = "hits" or "blanks", or take only (row, peaks).'
            )
        self._takes_photons = loaded.takes_photons
        version = xxhash.xxh3_64_hexdigest(f"{config.function} {config.over} {loaded.hash}".encode())[:8]
        if version != self.saved.version:
            await self.saved.begin(version)
            self._slowest_s = self._round_s = 0.0
            self._first_unfinished = 0
            log.info("Metric %s is now version %s. Every epoch is averaged with that.", self.name, version)

    def _newest_unfinished(self) -> list[Epoch]:
        known = self._map.epochs
        newest_first = (known[number] for number in reversed(range(self._first_unfinished, len(known))))
        unfinished = list(islice(filter(self._seconds_left, newest_first), EPOCHS_AT_ONCE))
        if len(unfinished) < EPOCHS_AT_ONCE:  # Only the current epoch can grow.
            self._first_unfinished = unfinished[-1].number if unfinished else max(len(known) - 1, 0)
        return unfinished

    def _seconds_left(self, epoch: Epoch) -> range:
        """The first frame of each. Only a closed epoch ends with part of a second."""
        if epoch.kind != "steady":
            return range(0)
        sums, size = self._sums_of(epoch.number), self._frames.per_second
        end = self._map.final_end(epoch) - (size - 1) * (epoch.end_frame is None)
        return range(epoch.first_frame + (sums.passed if sums else 0), end, size)

    async def _step(self, epoch: Epoch) -> float:
        """Returns the time that it took, without any wait for frames to arrive."""
        size, left, end = self._frames.per_second, self._seconds_left(epoch), self._map.final_end(epoch)
        count = (
            math.ceil(self._round_s * (epoch.rate_hz or self._frames.rate_hz) / size) if len(left) > 2 else 1
        )
        if len(left) > BACKFILL_STEPS:
            count = max(count, (end - epoch.first_frame) // size // BACKFILL_STEPS)
        covered = left[: max(min(count, (end - left.start) // size), 1)]  # A part of a second stands alone.
        sums = copy.deepcopy(self._sums_of(epoch.number)) or EpochSums(self.saved.version, epoch.number)
        sums.origin = epoch.run, epoch.first_frame
        first = self._host.random.choice(covered)
        second = await self._frames.second(epoch, range(first, min(first + size, end)))
        second = second.as_seen(self._takes_photons)

        began = self._host.now()
        await self._add(sums, epoch, second, len(covered))
        if second.missing:
            gap = _gap_in(second, range(first, min(first + size, end)), len(covered))
            sums.gaps = [*sums.gaps, gap][-KEPT_GAPS:]
        sums.passed = min(covered[-1] + size, end) - epoch.first_frame
        sums.missing += second.missing * len(covered)
        sums.estimated |= len(covered) > 1
        await self.saved.put(sums)
        self.changed_at[epoch.number] = self._host.now()
        return second.read_s + self._host.now() - began

    async def _fill_a_gap(self) -> None:
        """Add the frames that were saved late to the second whose turn has come, if there is one."""
        now, known = self._host.now(), self._map.epochs
        gaps = {
            (n, gap.first): gap
            for n, sums in self.saved.epochs.items()
            for gap in sums.gaps
            if n < len(known) and sums.is_of(known[n])
        }
        self._looks = {key: self._looks.get(key, (now + FIRST_WAIT_S, FIRST_WAIT_S)) for key in gaps}
        key = min(gaps, key=self._looks.__getitem__, default=None)
        if key is None or self._looks[key][0] > now:
            return
        self._looks[key] = now + (wait_s := 2 * self._looks[key][1]), wait_s
        epoch, gap, frames = known[key[0]], gaps[key], range(gaps[key].first, gaps[key].end)
        try:
            second = (await self._frames.second_again(epoch, frames)).as_seen(self._takes_photons)
        except Unreachable:
            return
        absent = np.unpackbits(np.frombuffer(gap.absent, np.uint8), count=len(frames)).astype(bool)
        places = second.records.rows["frame"].astype(np.int64) - gap.first
        if not (is_new := absent[places]).any():
            return
        sums = copy.deepcopy(self.saved.epochs[epoch.number])
        await self._add(sums, epoch, second, gap.stands_for, is_new)
        absent[places] = False
        sums.missing -= int(is_new.sum()) * gap.stands_for
        left = [replace(gap, absent=np.packbits(absent).tobytes())] * bool(absent.any())
        sums.gaps = [each for each in sums.gaps if each != gap] + left
        await self.saved.put(sums)
        self.changed_at[epoch.number] = self._host.now()

    async def _add(
        self,
        sums: EpochSums,
        epoch: Epoch,
        second: Second,
        stands_for: int,
        only: npt.NDArray[np.bool_] | None = None,
    ) -> None:
        rows, among = second.records.rows, second.among(self._config.over, self._takes_photons)
        chosen = (among if only is None else among[only[among]]).tolist()
        self._host.random.shuffle(chosen)
        budget_s = min(max(4 * self._slowest_s, BUDGET_S[0]), BUDGET_S[1])
        kept, left_out = await sample(
            chosen, lambda index: self._call(second, index), self._host.now, budget_s
        )
        self._slowest_s = max((it.took_s for it in kept + left_out), default=self._slowest_s)

        labels = epoch.tagging.labels or (None,)
        tags = [labels[tag] for tag in epoch.tagging.of(rows).tolist()]
        counts = Counter(tags[index] for index in chosen)
        for tag in labels:
            sums.add_frames(counts[tag] * stands_for, tag)
        for tried, weight in ((kept, stands_for * len(chosen) / max(len(kept), 1)), (left_out, 0)):
            for index, value, _ in tried:
                sums.add(int(rows["frame"][index]), tags[index], value, weight)

    async def _call(self, second: Second, index: int) -> float | Failure:
        try:
            frame = (
                await self._frames.with_pixels(second, index) if self._takes_photons else second.frame(index)
            )
        except Unreachable:
            return Failure("no pixels", "No edge node gave them. They may have been trimmed.")
        return await self._runner.call(frame, second.shape)


def _gap_in(second: Second, frames: range, stands_for: int) -> Gap:
    absent = np.isin(frames, second.records.rows["frame"], invert=True)
    return Gap(frames.start, frames.stop, stands_for, np.packbits(absent).tobytes())
