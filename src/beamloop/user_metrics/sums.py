"""The running sums of one metric in one epoch, and what viewers are told of them. No I/O."""

import math

import msgspec

from beamloop.model.epochs import Epoch
from beamloop.model.user_metrics import Cause, EpochMean, Mean
from beamloop.user_metrics.function import Failure


class Sums(msgspec.Struct):
    """A sampled frame's weight is the number of frames that it stands for."""

    frames: int = 0
    values: int = 0
    failed: int = 0
    weight: float = 0.0
    failed_weight: float = 0.0
    mean: float = 0.0
    squares: float = 0.0  # Weighted, about the mean.

    def add(self, value: float | Failure, weight: float) -> None:
        if isinstance(value, Failure):
            self.failed += 1
            self.failed_weight += weight
        elif weight:
            self.values += 1
            self.weight += weight
            step = value - self.mean
            self.mean += step * weight / self.weight
            self.squares += weight * step * (value - self.mean)

    def shown(self, noun: str, estimated: bool) -> Mean:
        share = self.failed_weight / (self.failed_weight + self.weight) if self.failed_weight else 0.0
        words = f"{self.values:,} of {'about ' * estimated}{self.frames:,} {noun}"
        words += ", sampled at random" * (self.values + self.failed < self.frames)
        if self.failed:
            words += f"; it failed on {self.failed:,}"
            words += f", or about {100 * share:.3g}% of all" * bool(share)
        spread = math.sqrt(max(self.squares, 0) / self.weight) if self.values > 1 else None
        return Mean(
            self.mean if self.values else None, spread, self.frames, self.values, self.failed, share, words
        )


class Gap(msgspec.Struct, frozen=True):
    """A second of which some frames had not arrived."""

    first: int
    end: int
    stands_for: int  # Seconds.
    absent: bytes  # A bit for each frame.


class EpochSums(msgspec.Struct):
    version: str
    epoch: int
    passed: int = 0  # The epoch's first so many frames have been dealt with, but for the `gaps`.
    missing: int = 0
    estimated: bool = False
    total: Sums = msgspec.field(default_factory=Sums)
    tags: dict[str, Sums] = {}
    failures: dict[Cause, int] = {}
    last_failure: str = ""
    gaps: list[Gap] = []
    origin: tuple[int, int] | None = None  # The epoch's run and first frame. Earlier releases left it out.

    def is_of(self, epoch: Epoch) -> bool:
        """After a backup is put back, a number can name another epoch, and the one that was open can end sooner."""
        fits = epoch.end_frame is None or epoch.first_frame + self.passed <= epoch.end_frame
        return epoch.kind == "steady" and fits and self.origin in (None, (epoch.run, epoch.first_frame))

    def add_frames(self, count: int, tag: str | None) -> None:
        for sums in self._sums_of(tag):
            sums.frames += count

    def add(self, frame: int, tag: str | None, value: float | Failure, weight: float) -> None:
        for sums in self._sums_of(tag):
            sums.add(value, weight)
        if isinstance(value, Failure):
            self.failures[value.cause] = self.failures.get(value.cause, 0) + 1
            self.last_failure = f"{value.cause}, at frame {frame}: {value.message}"

    def shown(self, noun: str, rate_hz: float, complete: bool) -> EpochMean:
        fields = msgspec.structs.asdict(self.total.shown(noun, self.estimated))
        causes = ", ".join(f"{count:,} {cause}" for cause, count in self.failures.items())
        fields["coverage"] += f" ({causes})" * bool(causes)
        fields["coverage"] += f"; {self.missing:,} frames were missing" * bool(self.missing)
        fields["coverage"] += f"; up to second {self.passed / rate_hz:.0f}" * (not complete)
        return EpochMean(
            **fields,
            epoch=self.epoch,
            seconds=self.passed / rate_hz,
            complete=complete,
            estimated=self.estimated,
            missing=self.missing,
            failures=self.failures,
            last_failure=self.last_failure,
            tags={tag: sums.shown(noun, self.estimated) for tag, sums in self.tags.items()},
        )

    def _sums_of(self, tag: str | None) -> list[Sums]:
        return [self.total] if tag is None else [self.total, self.tags.setdefault(tag, Sums())]
