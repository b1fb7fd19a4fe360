"""Turns joined frames into the gateway's series, one for each acquisition, and masks what they lack. No I/O.

The stream has no start. A frame begins an acquisition if the numbers have fallen, or if a trusted port or all its ports
began theirs after the frame before it, or if after a gap its timestamps count from a later start.
Images are numbered from the first frame that any port caught.
"""

import math
from collections.abc import Iterator
from random import Random

import msgspec

from beamloop.adapters.dectris.messages import End, Image, Parsed, Start
from beamloop.adapters.files.sls_numbering import TICK_DRIFT, Numbering
from beamloop.adapters.files.sls_raw import LEAST_SHARE
from beamloop.adapters.sls.header import TICKS_HZ, Part
from beamloop.adapters.sls.joiner import Frame
from beamloop.adapters.sls.ports import JUMP_S, START, Position, Stretch
from beamloop.errors import InputError
from beamloop.science.jungfrau_settings import SETTING_BITS
from beamloop.science.lost_packets import MISSING, ROWS_A_PACKET
from beamloop.science.reduction.photons import Array

_SAME_START_S = 1.0

_MASKED = "detector: some frames lack {}. They enter no verdict, unless the mask hides those pixels. {}"
_LOST_PACKETS = _MASKED.format("packets", "Check readnrows, the network, and slsReceiver's socket buffers.")
_NO_PORT = _MASKED.format(
    "port {}, and perhaps others", "It is late or silent, or loses packets while rx_padding is 0."
)
_MISNUMBERED = _MASKED.format(
    "port {}", "Its numbers may mean other shots. Check nextframenumber and its trigger."
)
_SKIPPED = (
    "detector: some frames never reach the gateway. Either it is too slow for the stream, or slsReceiver leaves "
    "them out: set rx_zmqfreq 1 and rx_discardpolicy nodiscard."
)
_DROPPED = "detector: some frames are dropped. "
_NO_ROOM = "The gateway's buffer was full: they came faster than frames could be reduced and saved."
_TOO_LITTLE = "Less than half of a frame arrived. Check each module's link, slsReceiver and readnrows."


class Acquisition(msgspec.Struct, frozen=True):
    """What a restarted gateway needs in order to know an acquisition again."""

    name: str
    serial: int
    first_number: int
    began_at: float  # Unix time, as its first frame showed it.
    origin: float | None = None  # The same by the machine's monotonic clock, which no step moves.


class Acquisitions:
    """The acquisitions of one detector. `earlier` is the latest that this gateway knew before it started."""

    def __init__(self, random: Random, n_ports: int, earlier: Acquisition | None) -> None:
        self.latest = earlier or Acquisition("", 0, -1, -math.inf)
        self._random = random
        self._last: Position | None = None
        self._senders: list[Stretch] = []  # Of the last frame.
        self._unclaimed: dict[Stretch, Part] = {}  # The last strays of acquisitions that have no run.
        self._ended = True
        self._prompt_origin = -math.inf  # When timestamp 0 would have come, had it lain in no queue.
        self._earliest_origin = math.inf  # The same by the promptest frame, whether or not that was queued.
        self._last_origin, self._last_time_s = math.inf, 0.0
        self._n_ports, self._numbering = n_ports, Numbering(n_ports)

    def messages(self, frame: Frame, now: float, unix_s: float) -> Iterator[Parsed]:
        """The frame's image, after a `Start` if it begins an acquisition."""
        if frame.stray:
            yield self._stray(frame, now)
            return
        (falls, number), last = frame.position, self._last
        by_place = {place: it.first_number for place, it in frame.parts.items()}
        anew = {
            it for it in by_place.keys() & self._numbering.trusted if last and last < (falls, by_place[it])
        }
        if any(it in self._senders for it in frame.stretches):  # One carries on, so a receiver has restarted.
            anew.clear()
        trusted = anew or by_place.keys() - self._numbering.doubted or by_place.keys()
        firsts = {by_place[place] for place in trusted}
        stamps = {place: it.timestamp for place, it in frame.parts.items()}
        goes_on = last is not None and last >= (falls, min(firsts))
        if last and goes_on and number > last[1] + 1:
            goes_on = not self._began_anew(frame, stamps)
        if not goes_on:
            self._numbering, self._earliest_origin = Numbering(self._n_ports), math.inf
        time_s = self._numbering.check(by_place, stamps) / TICKS_HZ
        origin, warnings = frame.arrived_at - time_s, list[str]()
        if last and goes_on:
            warnings += [_SKIPPED] * (number > last[1] + 1)
        elif last or not self._resumes(firsts, origin + unix_s - now, origin, time_s):
            if any(it.ended for it in self._senders):
                yield from self.end()
            yield from self._passed_over(frame)
            yield self._begin(min(firsts), origin + unix_s - now, origin)
        self._last, self._senders, self._ended, self._unclaimed = frame.position, frame.stretches, False, {}
        self._earliest_origin = min(
            self._earliest_origin + TICK_DRIFT * abs(time_s - self._last_time_s), origin
        )
        self._last_origin, self._last_time_s = origin, time_s
        self._prompt_origin = origin if frame.prompt else self._prompt_origin
        yield self._image(frame, time_s, self._masked(frame, warnings), warnings, now)

    def _begin(self, first_number: int, began_at: float, origin: float | None = None) -> Start:
        name = f"jungfrau-{self._random.getrandbits(62):x}"
        self.latest = Acquisition(name, self.latest.serial + 1, first_number, began_at, origin)
        self._prompt_origin = -math.inf
        return Start(self.latest.serial, name)

    def _stray(self, frame: Frame, now: float) -> Image | InputError:
        """Too few ports sent it, so it is lost. It is captured at once if a trusted one carries on the numbers."""
        pairs = list(zip(frame.stretches, frame.parts.values(), strict=True))
        stamps = {it.place: it.timestamp for port, it in pairs if self._last and port.first <= self._last}
        if (ticks := self._numbering.time_of(stamps)) is not None:
            return self._image(
                frame, ticks / TICKS_HZ, InputError(_TOO_LITTLE), [_DROPPED + _TOO_LITTLE], now
            )
        for port, part in pairs:
            if port.before.position >= (self._last or START):
                self._unclaimed[port] = part
        return InputError(f"Frames were lost. {_TOO_LITTLE}")

    def _passed_over(self, frame: Frame) -> Iterator[Parsed]:
        """Acquisitions of which only strays came. Until their port sent this frame, the rest could have been late."""
        strays = [(port, it) for port, it in self._unclaimed.items() if port not in frame.stretches]
        place = next((it.place for _, it in strays if it.place in frame.parts), None)
        for part in (it for _, it in strays if it.place == place):
            yield self._begin(part.first_number, -math.inf)
            end, warnings = End(self.latest.serial, self.latest.name), (_DROPPED + _TOO_LITTLE,)
            yield Image(
                end.key,
                part.frame_index,
                part.timestamp / TICKS_HZ,
                InputError(_TOO_LITTLE),
                warnings=warnings,
            )
            yield end

    def _image(
        self, frame: Frame, time_s: float, pixels: Array | InputError, warnings: list[str], now: float
    ) -> Image:
        return Image(
            End(self.latest.serial, self.latest.name).key,
            frame.position[1] - self.latest.first_number,
            time_s,
            pixels,
            queued_s=max(now - self._prompt_origin - time_s, 0.0),
            warnings=tuple(warnings),
            jungfrau_settings=frozenset(it.det_spec3 & SETTING_BITS for it in frame.parts.values()),
        )

    def end(self) -> Iterator[End]:
        """The `End` of the latest acquisition, once."""
        if not self._ended:
            self._ended = True
            yield End(self.latest.serial, self.latest.name)

    def _began_anew(self, frame: Frame, stamps: dict[int, int]) -> bool:
        """Whether its timestamps count from after the last frame's capture. Those of a backlog only seem to."""
        if (
            not frame.pace.seems_live
            or not frame.pace.jumped
            or not (ticks := self._numbering.time_of(stamps))
        ):
            return False
        origin = frame.arrived_at - ticks / TICKS_HZ
        return origin > max(self._last_origin + JUMP_S, self._earliest_origin + self._last_time_s)

    def _resumes(self, firsts: set[int], began_at: float, origin: float, time_s: float) -> bool:
        """Numbers alone do not show it, since each acquisition may begin with the same one."""
        apart_s = abs(began_at - self.latest.began_at)
        if self.latest.origin is not None:
            apart_s = min(apart_s, abs(origin - self.latest.origin))
        return self.latest.first_number in firsts and apart_s < min(
            _SAME_START_S + TICK_DRIFT * time_s, time_s
        )

    def _masked(self, frame: Frame, warnings: list[str]) -> Array | InputError:
        """Its pixels, or why it is lost. It adds to `warnings`."""
        if not frame.pixels.size:
            warnings.append(_DROPPED + _NO_ROOM)
            return InputError(_NO_ROOM)
        n_ports, rows, columns = frame.pixels.shape
        n_rows = 0
        for place in range(n_ports):
            if place not in frame.filled or place in self._numbering.doubted:
                frame.pixels[place] = MISSING
                warnings.append(
                    (_MISNUMBERED if place in self._numbering.doubted else _NO_PORT).format(place)
                )
                continue
            n_rows += (caught := frame.parts[place].packet_number * ROWS_A_PACKET)
            if caught < rows:
                warnings.append(_LOST_PACKETS)
        enough = n_rows >= LEAST_SHARE * n_ports * rows
        return frame.pixels.reshape(-1, columns) if enough else InputError(_TOO_LITTLE)
