"""Frames under seeded faults of the ports. Every slot names its shot, so a frame shows what it was joined from.

No frame may mix two shots, and no shot may count twice. A failure names its seed in the test's id.
"""

import math
from collections import Counter
from contextlib import suppress
from random import Random

import pytest

from beamloop.adapters.sls.acquisitions import Acquisitions
from beamloop.adapters.sls.buffer import FrameBuffer
from beamloop.adapters.sls.handover import RingFrame
from beamloop.adapters.sls.header import TICKS_HZ, Part
from beamloop.adapters.sls.reports import Arrival
from beamloop.adapters.sls.ring import MASKED, Layout
from beamloop.errors import InputError

PERIOD_S = 0.02
FAULTS = ("stall", "outage", "unplugged", "losses", "hiccup", "restart", "pause")


class Story:
    """Six acquisitions with some faults, and after a pause a sound one for which the frame number is set.

    The numbers are set back only if slsReceiver writes files, so that each acquisition has an id.
    """

    def __init__(self, seed, n_faults, writes_files=True):
        self.writes_files = writes_files
        self.random = random = Random(seed)
        self.n_ports, self.set_back = random.choice([1, 2, 2, 4]), random.choice([0, 0.5, 1])
        self.own_clocks, self.free_clock = random.random() < 0.3, random.random() < 0.3
        self.plan, now = [], 1.0
        for _ in range(6):
            self.plan.append((now, count := random.choice([5, 30, 100, 200])))
            now += count * PERIOD_S + random.choice([0.2, 1, 3, 12]) * random.uniform(1, 1.3)
        self.plan.append((now + 40, 100))
        self.faults = [self.fault() for _ in range(n_faults)]
        self.shots = [(n, index) for n, (_, count) in enumerate(self.plan) for index in range(count)]

    def fault(self):
        random = self.random
        kind, (began, count) = random.choice(FAULTS), random.choice(self.plan[:-1])
        n_struck = self.n_ports if kind == "pause" else random.randint(1, self.n_ports)
        start = began + random.uniform(-1, count * PERIOD_S)
        end = start + random.choice([0.2, 1, 5, 20]) * random.uniform(0.5, 1)
        return kind, random.sample(range(self.n_ports), n_struck), start, end

    def during(self, port, now, *kinds):
        """The start and end of each such fault that the port has at this moment."""
        return [
            (a, b) for kind, ports, a, b in self.faults if kind in kinds and port in ports and a <= now < b
        ]

    def sent(self):
        """When each message leaves, its port, its header or None for an end, and its shot."""
        random, numbers, shot, before = self.random, [5000] * self.n_ports, 0, 0.0
        for acquisition, (began, count) in enumerate(self.plan):
            for kind, ports, start, _ in self.faults:
                if kind == "restart" and before <= start < began:
                    numbers = [1 if port in ports else it for port, it in enumerate(numbers)]
            if random.random() < self.set_back or began == self.plan[-1][0]:
                numbers = [1 if self.writes_files else 5001 + shot + acquisition] * self.n_ports
            firsts, before, file_index = {}, began, acquisition * self.writes_files
            leads = [random.uniform(0, 0.005) * (self.own_clocks and not self.free_clock) for _ in numbers]
            for index in range(count):
                now = began + index * PERIOD_S
                for port, first in enumerate(numbers):
                    if not self.during(port, now, "unplugged"):
                        ticks = round((now - began * (not self.free_clock) + 0.001 + leads[port]) * TICKS_HZ)
                        own = first + index, index - firsts.setdefault(port, index), 1, ticks, 0
                        yield (
                            now,
                            port,
                            Part(1, 3, 16, (1, self.n_ports), (1, 4), port, 0, *own, file_index),
                            shot + index,
                        )
            numbers, shot = [it + count for it in numbers], shot + count
            yield from ((now + PERIOD_S, port, None, None) for port in range(self.n_ports))

    def arriving(self):
        arrived = [0.0] * self.n_ports
        for now, port, part, shot in self.sent():
            lost = self.during(port, now, "losses") and self.random.random() < 0.3
            lost = lost or any(now < start + 0.05 for start, _ in self.during(port, now, "hiccup"))
            if not (lost or self.during(port, now, "outage")):
                at = max(now + self.random.uniform(0, 0.004), arrived[port] + PERIOD_S / 10)
                while held := self.during(port, at, "stall", "hiccup", "pause"):
                    at = held[0][1]
                arrived[port] = at
                yield at, port, part, shot

    def images(self):
        """It also checks that each cell is freed or handed on exactly once."""
        lent, now = set(), 0.0

        def free(place, slot):
            if slot >= 0:
                lent.remove((place, slot))

        buffer = FrameBuffer(self.n_ports, free)
        acquisitions = Acquisitions(Random(0), None, Layout(self.n_ports, 4, 1, 1), free)
        messages = sorted(self.arriving(), key=lambda it: it[0])
        for at, port, part, shot in [*messages, (messages[-1][0] + 5, 0, None, None)]:
            while now + PERIOD_S < at:
                now += PERIOD_S
                for frame, joined in () if self.during(0, now, "pause") else buffer.take(now, math.inf):
                    for message in acquisitions.messages(frame, joined, 0):
                        if isinstance(message, RingFrame):
                            yield message
                            for cell in enumerate(message.slots):
                                free(*cell)
            if part is None:
                buffer.end(port)
                continue
            with suppress(InputError):  # The gateway makes an alarm of it.
                lent.add((port, shot))
                buffer.add(port, part, Arrival(shot, at, at))
        assert not lent

    def check(self):
        saved = [it for it in self.images() if it.slots]
        shots = [set(it.slots) - {MASKED} for it in saved]
        assert not [it for it in shots if len(it) > 1], "mixed"
        counts = Counter(min(it) for it in shots)
        assert not [self.shots[shot] for shot, n in counts.items() if n > 1], "twice"
        assert set(range(len(self.shots))[-100:]) <= counts.keys(), "the sound acquisition lacks frames"
        assert not saved[-1].warnings, "a sound port stays masked"
        times = [self.plan[n][0] + index * PERIOD_S for n, index in self.shots]
        if len(self.faults) == 1:
            [(_, ports, start, end)] = self.faults
            spared = 2 * len(ports) <= self.n_ports
            due = (shot for shot, at in enumerate(times) if spared or not start - 0.1 < at < end + 3)
            assert not [self.shots[shot] for shot in due if shot not in counts], "lost"
            in_runs = {(it.key, self.shots[min(own)][0]) for it, own in zip(saved, shots, strict=True)}
            assert len(in_runs) == len(dict(in_runs)), "a run has two acquisitions"


@pytest.mark.parametrize("writes_files", [False, True])
@pytest.mark.parametrize("seed", [*range(200), 3007, 3973, 10168])
def test_no_frame_mixes_shots_and_no_shot_counts_twice(seed, writes_files):
    Story(seed, 1, writes_files).check()


@pytest.mark.parametrize("writes_files", [False, True])
@pytest.mark.parametrize(
    "seed", [93, 94, 276, 350, 358, 437, 502, 600, 709, 780, 829, 864, 893, 1159, 1811, 1858, 2236, 2405]
)
def test_nor_after_three_faults(seed, writes_files):
    Story(seed, 3, writes_files).check()


def test_a_backlog_of_most_ports_is_saved_though_the_other_has_sent_later_acquisitions():
    story = Story(3221, 2)
    saved = [it for it in story.images() if it.slots]
    assert len(saved) == len(story.shots) - 10  # Those fell into an outage of all ports.


class UnlikePorts(Story):
    """Two ports that differ in their delay or their clock. The second has a fault throughout the second acquisition."""

    def __init__(self, unlike, fault, count, pause_s):
        super().__init__(0, 0)
        self.unlike, self.n_ports, self.set_back, self.free_clock = unlike, 2, fault != "restart", False
        self.plan = [*((1 + n * (count * PERIOD_S + pause_s), count) for n in range(6)), (60, 100)]
        self.shots = [(n, index) for n, (_, count) in enumerate(self.plan) for index in range(count)]
        self.faults = [(fault, [1], self.plan[1][0], self.plan[2][0] - PERIOD_S)]

    def arriving(self):
        for at, port, part, shot in super().arriving():
            if part and self.unlike == "clock":
                part.timestamp += port * 10**9
            yield at + 0.07 * (self.unlike == "delay" and not port), port, part, shot


@pytest.mark.parametrize("unlike", ["delay", "clock"])
@pytest.mark.parametrize(
    ("fault", "count", "pause_s"),
    [("unplugged", 5, 0.08), ("unplugged", 50, 1.5), ("outage", 150, 1.5), ("restart", 30, 0.3)],
)
def test_ports_with_unlike_delays_or_clocks_get_back_in_step(unlike, fault, count, pause_s):
    UnlikePorts(unlike, fault, count, pause_s).check()


def test_a_port_whose_stream_lost_a_very_short_acquisition_is_not_joined_with_it():
    UnlikePorts("clock", "outage", 2, 0.04).check()


def test_a_late_port_whose_stream_lost_a_short_acquisition_is_soon_unmasked():
    story = UnlikePorts("delay", "outage", 40, 1.5)
    saved = [it.slots for it in story.images() if it.slots]
    assert not [it for it in saved[-140:] if MASKED in it]
