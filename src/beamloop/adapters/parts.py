"""Cuts epochs into parts, so that a tool needs memory for one part only and many processes can share the work."""

from typing import NamedTuple

from msgspec.structs import replace

from beamloop.adapters.unplaced import Stretch
from beamloop.control.epoch_map import EpochMap
from beamloop.model.epochs import Epoch
from beamloop.model.indexing import NO_CELL
from beamloop.model.results import Result
from beamloop.storage.protocol import AskRange

NO_EPOCH = -1  # The number of the stand-in for an epoch, around frames that lie in none.
_MOST_PARTS = 100_000  # An epoch with more spans a leap of the counter, and most of its frames never existed.


class Part(NamedTuple):
    """Its bounds depend only on frame numbers, so every process and every later run finds the same ones."""

    epoch: Epoch
    number: int
    divided: bool  # Its epoch has other parts.
    first_frame: int
    end_frame: int

    @property
    def request(self) -> AskRange:
        return AskRange(self.epoch.run, self.first_frame, self.end_frame)


def ended_epochs(epoch_map: EpochMap, results: dict[int, Result]) -> list[Epoch]:
    return [ended_epoch(it, epoch_map, results) for it in epoch_map.epochs]


def ended_epoch(epoch: Epoch, epoch_map: EpochMap, results: dict[int, Result]) -> Epoch:
    """With the `end_frame` up to which frames belong to it for good, and at its result's indexing version."""
    end_frame = epoch_map.final_end(epoch)
    later = epoch_map.epochs[epoch.number + 1 : epoch.number + 2]
    if result := results.get(epoch.number):
        if later and later[0].run != epoch.run:
            # A run's last frames may lie beyond the last reading of its counter.
            end_frame = max(end_frame, result.end_frame or 0)
        epoch = epoch.at_version(result.indexing.version)
    return replace(epoch, end_frame=end_frame)


def parts_of(epoch: Epoch, part_frames: int) -> list[Part]:
    """`epoch` is one of `ended_epochs`. It has at least one part."""
    end_frame = epoch.end_frame or 0
    firsts = range(epoch.first_frame, end_frame, part_frames)
    if epoch.leap or not 1 < len(firsts) <= _MOST_PARTS:
        return [Part(epoch, 0, False, epoch.first_frame, end_frame)]
    return [
        Part(epoch, number, True, first, min(first + part_frames, end_frame))
        for number, first in enumerate(firsts)
    ]


def unplaced_part(stretch: Stretch) -> Part:
    """Nothing is known of its setting."""
    run, first, end, _ = stretch
    epoch = Epoch(NO_EPOCH, "transition", run, first, end, {}, cell=NO_CELL, distance_unknown=True)
    return Part(epoch, 0, False, first, end)
