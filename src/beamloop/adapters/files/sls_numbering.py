"""Tells by their timestamps and pulse ids whether a JUNGFRAU's ports mean the same shot by a frame number. No I/O.

Each module numbers its own frames, and has its own clock unless the modules are synchronised. So a port is trusted if
its timestamp is the others', or if it began with their number and they have no common clock to contradict it. From then
on, its clock must keep its distance from theirs. A missed trigger changes that by a whole period.
"""

import struct
from collections.abc import Mapping, Sequence
from statistics import median_low, mode

# Timestamps count ticks of 100 ns.
_SAME_CLOCK_TICKS = 100
_SAME_SHOT_TICKS = 2000  # Frames are at least twice as far apart.
TICK_DRIFT = 2e-4  # The most that two clocks are taken to differ in pace.
_WHOLE_DOUBLES = range(
    0x4008 << 48, 0x42F0 << 48
)  # The bits of 3.0 and of 2 ** 48. Those of 2.0 are 2 ** 62.


def pulse_id_of(bunch_id: int) -> int:
    """0 if the header has none. SwissFEL's timing system writes a double into these eight bytes."""
    if (
        bunch_id in _WHOLE_DOUBLES
        and (number := struct.unpack("<d", struct.pack("<q", bunch_id))[0]).is_integer()
    ):
        return int(number)
    return bunch_id if 0 < bunch_id < 1 << 63 else 0


def usual_pulse_id(pulse_ids: Sequence[int]) -> int:
    """That of most ports, or 0. A module that began late has the later shot, so the lower id wins a tie."""
    return max(sorted(set(pulse_ids) - {0}), key=pulse_ids.count, default=0)


class Numbering:
    """The ports of one acquisition. One that is in `doubted` stays there, and its pixels must not be used."""

    def __init__(self, n_ports: int) -> None:
        self.doubted: set[int] = set()
        self._n_ports, self._first_number = n_ports, -1
        self._clocks: dict[int, tuple[int, int]] = {}  # Of trusted ports: the lead, and when it was seen.

    @property
    def trusted(self) -> set[int]:
        return self._clocks.keys() - self.doubted

    def time_of(self, stamps: Mapping[int, int]) -> int | None:
        """A frame's timestamp by its trusted ports, or None if it has none."""
        known = stamps.keys() & self.trusted
        return median_low(stamps[port] - self._clocks[port][0] for port in known) if known else None

    def check(self, firsts: Mapping[int, int], stamps: Mapping[int, int]) -> int:
        """Judge the ports of the next frame, by their first numbers and timestamps. Returns its timestamp."""
        if not self._clocks and 2 * len(stamps) < self._n_ports:
            return median_low(stamps.values())  # Too few to judge the others by. Such a frame is left out.
        if not self._clocks:
            # In a tie the higher number wins, since a module that misses a trigger or restarts falls behind.
            self._first_number = mode(sorted(firsts.values(), reverse=True))
        known = [port for port in stamps if port in self._clocks and port not in self.doubted]
        models = known or [port for port in stamps if firsts[port] == self._first_number] or stamps
        usual = median_low(stamps[port] for port in models)
        now = usual if (trusted := self.time_of(stamps)) is None else trusted
        for port, ticks in stamps.items():
            if port in self._clocks:
                lead, seen_at = self._clocks[port]
                agrees = abs(ticks - lead - now) < _SAME_SHOT_TICKS + TICK_DRIFT * abs(now - seen_at)
            elif firsts[port] != self._first_number:
                agrees = port not in models and usual > 0 and abs(ticks - usual) < _SAME_CLOCK_TICKS
            else:
                n_alike = sum(abs(it - usual) < _SAME_CLOCK_TICKS for it in stamps.values())
                agrees = abs(ticks - usual) < _SAME_SHOT_TICKS or 2 * n_alike <= self._n_ports
            self._clocks[port] = ticks - now, now
            if not agrees:
                self.doubted.add(port)
        return now
