"""Steady stretches skip the joiner's rules. They must give the very frames that the rules give."""

import os
from random import Random

import numpy as np
import pytest

from beamloop.adapters.sls.acquisitions import Acquisitions
from beamloop.adapters.sls.buffer import FrameBuffer
from beamloop.adapters.sls.handover import RingFrame
from beamloop.adapters.sls.header import Part
from beamloop.adapters.sls.joining import LEAST_STRETCH, Joining
from beamloop.adapters.sls.reports import REPORT, Arrival, Event, part_report, report_of
from beamloop.adapters.sls.ring import MASKED, NO_ROOM, Layout, Ring

RATE_HZ, TICK_S, N_PACKETS = 1000, 0.008, 4
FAULTS = "no room", "masked", "lost packet", "lost message", "missed trigger", "other cell", "new id", "death"


def streams(seed, n_ports, count, fault_rate):
    """By port: when each report is made. A part's slot is the number of its shot. Ports are up to 20 ms apart."""
    random, reports = Random(seed), []
    for port in range(n_ports):
        reports.append(own := [])
        lead, at = random.randrange(10**6), 0.0
        for acquisition in range(3):
            missed, file_index = 0, acquisition
            for index in range(count):
                shot, fault = (
                    acquisition * count + index,
                    random.choice(FAULTS) * (random.random() < fault_rate),
                )
                at = max(at, shot / RATE_HZ + acquisition + random.uniform(0, 0.02))
                missed, file_index = (
                    missed + (fault == "missed trigger"),
                    file_index + 100 ** (port + 1) * (fault == "new id"),
                )
                if fault == "death":
                    break
                header = (
                    1 + shot - missed,
                    index - missed,
                    N_PACKETS - (fault == "lost packet"),
                    lead + 10_000 * index,
                )
                settings = (3 if fault == "other cell" else 15) << 8
                part = Part(1, 3, 16, (1, n_ports), (1, 16), port, 0, *header, settings, file_index)
                slot = {"no room": NO_ROOM, "masked": MASKED}.get(fault, shot)
                if fault not in ("lost message", "missed trigger"):
                    own.append((at, part_report(part, Arrival(slot, at, at, 0))))
            own.append((at, report_of(Event.END)))
    return reports


def joined(reports, least_stretch=LEAST_STRETCH):
    """The frames, the cells that were freed, and how many frames went through the rules."""
    ring, freed, frames, by_rules = Ring(Layout(len(reports), 4 * N_PACKETS, 1, 1, 1)), [], [], []
    os.close(ring.descriptor)

    def free(place, slot):
        freed.extend([(place, slot)] * (slot >= 0))

    acquisitions = Acquisitions(Random(0), None, ring.layout, free)
    messages = acquisitions.messages
    acquisitions.messages = lambda *frame: by_rules.append(1) or messages(*frame)
    joining = Joining(ring, FrameBuffer(len(reports), free), acquisitions)
    joining.least_stretch, sent = least_stretch, [0] * len(reports)
    for tick in range(round((max(own[-1][0] for own in reports) + 3) / TICK_S)):
        for port, own in enumerate(reports):
            first = sent[port]
            while sent[port] < len(own) and own[sent[port]][0] <= tick * TICK_S:
                sent[port] += 1
            joining.add(port, b"".join(report for _, report in own[first : sent[port]]), tick * TICK_S)
        has_more = True
        while has_more:
            taken, has_more = joining.take(tick * TICK_S, 16, 0)
            frames += [message for message in taken if isinstance(message, RingFrame)]
    assert joining.is_empty
    return frames, sorted(freed), len(by_rules)


@pytest.mark.parametrize("n_ports", [1, 2, 4])
@pytest.mark.parametrize("seed", range(12))
def test_steady_stretches_give_the_frames_that_the_rules_give(seed, n_ports, monkeypatch):
    reports = streams(seed, n_ports, 600, fault_rate=0.003)
    frames, freed, _ = joined(reports)
    # The rules then get the reports in the same order, which decides a tie between two halves of the ports.
    monkeypatch.setattr("beamloop.adapters.sls.joining._steady_frames", lambda *_: 0)
    expected, _, by_rules = joined(reports)
    assert by_rules >= len(expected) - 10
    assert frames == expected
    shots = [max(frame.slots) for frame in frames if frame.slots]
    assert shots == sorted(set(shots))
    handed = [cell for frame in frames for cell in enumerate(frame.slots) if cell[1] >= 0]
    parts = np.frombuffer(b"".join(report for own in reports for _, report in own), REPORT)
    lent = parts[(parts["event"] == Event.PART) & (parts["slot"] >= 0)][["row", "slot"]]
    assert sorted(freed + handed) == sorted(lent.tolist())
    assert all(len(set(frame.slots) - {MASKED}) <= 1 for frame in frames)


@pytest.mark.parametrize("n_dead", [0, 1])
def test_most_frames_of_sound_streams_skip_the_rules(n_dead):
    reports = streams(0, 4, 2000, fault_rate=0)
    reports[:n_dead] = [[(0, report_of(Event.END))]] * n_dead
    frames, _, by_rules = joined(reports)
    assert [frame.slots for frame in frames] == [
        (MASKED,) * n_dead + (shot,) * (4 - n_dead) for shot in range(6000)
    ]
    assert by_rules < 2500
