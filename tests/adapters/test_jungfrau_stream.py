"""A JUNGFRAU's gateway with a real store, agent, edge nodes and ledger, in virtual time.

Every word of a part names its shot and port, so that a frame shows what it was joined from.
"""

import asyncio
import math
import os
from collections import deque
from functools import partial, wraps
from itertools import product
from types import SimpleNamespace

import numpy as np
import pytest
from msgspec.structs import replace

from beamloop.adapters.gateway import serving
from beamloop.adapters.sls import launch
from beamloop.adapters.sls.coordinator import Coordinator
from beamloop.adapters.sls.handover import RingSource
from beamloop.adapters.sls.port import PortReader
from beamloop.adapters.sls.ring import Layout, Ring
from beamloop.adapters.sls.shared_runs import SharedRuns
from beamloop.adapters.sls.stale_packets import StalePackets
from beamloop.edge.lane import Lane
from beamloop.errors import InputError
from beamloop.science.calibration import Jungfrau
from beamloop.sim.seeded.standins import OnePixelReducer
from tests.adapters.sls import CELL_15, END, Detector
from tests.adapters.test_dectris import RATE_HZ, Beamline

DETECTOR = Detector()
PORTS, PACKETS = range(4), range(64)
BUFFER_FRAMES = 200
CALIBRATION = Jungfrau(np.zeros((3, *DETECTOR.shape)), np.full((3, *DETECTOR.shape), 40), 12400)


class Message(deque):
    """A subscriber that holds the parts of one message."""

    def __init__(self, parts, clear_at):
        super().__init__(parts)
        self.clear_at = clear_at

    @property
    def more(self):
        return bool(self)

    def read(self):
        return self.popleft()

    def read_into(self, target):
        if len(part := self.popleft()) == len(target):
            target[:] = part
        return len(part)


def emptied(pipe):
    reports, pipe[:] = bytes(pipe), b""
    return reports


class Hutch(Beamline):
    """`stored` has each shot's run and frame number, and `masked` the ports and packets that it lacks."""

    def __init__(self):
        super().__init__(stream_delay_s=0.05)
        self.shots, self.stored, self.masked = 0, {}, {}
        self.file_index, self.writes_files, self.held = 0, True, None
        self.machines, self.first_indices = {}, {}  # By their turns.
        self.lane_reducer = SimpleNamespace(calibration=CALIBRATION)
        self.earlier = {}  # By frame, the reducers of those from before `lane_reducer`.

    def start_gateway(self, name, first_lane, place=None):
        async def program(host):
            counters, pipes = self.cluster.instrument.counters, [bytearray() for _ in PORTS]
            ring = Ring(Layout(len(PORTS), 256, BUFFER_FRAMES, 8, stride=len(counters), has_pulse_ids=True))
            os.close(ring.descriptor)
            ring.claim, ring.release, ring.clear_at[:] = lambda place: True, lambda place: None, math.inf
            ports = [PortReader(ring, port, pipes[port].extend, host.now) for port in PORTS]
            self.machines[place] = SimpleNamespace(ring=ring, ports=ports, now=host.now)
            shared = SharedRuns(host, self.cluster, place, len(PORTS)) if len(counters) > 1 else None
            coordinator = Coordinator(host, ring, [partial(emptied, pipe) for pipe in pipes], shared)
            sources = [RingSource(ring, lane, coordinator.answer).fetch for lane in range(2)]
            options = {"place": place, "first_lane": first_lane} | (
                {"add_routes": shared.add_routes} if shared else {}
            )
            async with serving.alongside(coordinator.run(), *self.further_jobs(host, coordinator)):
                await serving.run(host, self.cluster, sources, None, hang_up=coordinator.hang_up, **options)

        self.world.start(name, program)

    @property
    def ring(self):
        return self.machines[0].ring

    def further_jobs(self, host, coordinator):
        return []

    def send(self, port, message, delay_s=0.0, turn=0):
        def arrive():
            if self.held is None:
                self.machines[turn].ports[port].take(Message(message, self.machines[turn].now()))
            else:
                self.held.append((port, message))

        asyncio.get_running_loop().call_later(delay_s + 0.003 * port, arrive)

    def hold(self):
        """The streams stall between slsReceiver and the gateway, so no PING is answered."""
        self.held, self.ring.clear_at[:] = [], self.machines[0].now()

    async def release(self, rate_hz):
        while self.held:
            port, message = self.held.pop(0)
            self.machines[0].ports[port].take(Message(message, self.ring.clear_at[port]))
            await asyncio.sleep(1 / rate_hz / len(PORTS))
        self.held, self.ring.clear_at[:] = None, math.inf

    async def acquire(self, count, first=1, how=lambda index, port: {}, late=None, ends=PORTS):
        """`how` gives what differs in a message, or None to send none. `late` has delays by port."""
        late, self.first_indices = late or {}, {}
        for index in range(count):
            await asyncio.sleep(1 / RATE_HZ)
            first_index = self.first_indices.setdefault(turn := self.shots % len(self.machines), index)
            for port in PORTS:
                if (changes := how(index, port)) is not None:
                    pixels = np.full((256, 1024), 4 * self.shots + port, np.uint16)
                    usual = {
                        "number": first + index,
                        "index": index - first_index,
                        "time_s": index / RATE_HZ,
                        "pixels": pixels,
                        "fileIndex": self.file_index,
                    }
                    self.send(port, DETECTOR.message(port, **usual | changes), late.get(port, 0), turn)
            self.shots += 1
        await asyncio.sleep(0.001)
        self.file_index += self.writes_files
        for port, turn in product(ends, self.machines):
            self.send(port, [END], late.get(port, 0), turn)

    def reduce(self, run, frames, info):
        for frame, number in zip(frames, info["frame"].tolist(), strict=True):
            words = frame.reshape(len(PORTS), len(PACKETS), -1)[:, :, -1]
            caught = words != 0xFFFF
            shots = set((words[caught] // 4).tolist())
            if len(shots) != 1 or (words[caught] % 4 != np.nonzero(caught)[0]).any():
                self.world.fail(AssertionError(f"Frame {number} was joined wrongly, from the shots {shots}."))
            self.stored[shot := shots.pop()] = run, number
            if not caught.all():
                self.masked[shot] = set(map(tuple, np.argwhere(~caught).tolist()))
        return OnePixelReducer(self.world.random).reduce(run, np.zeros((len(info), 1, 1), np.uint16), info)

    @property
    def numbers(self):
        return {shot: number for shot, (_, number) in self.stored.items()}

    @property
    def warnings(self):
        return " ".join(warning for result in self.results for warning in result.warnings)


def whole(*ports):
    return {(port, packet) for port in ports for packet in PACKETS}


def in_hutch(story):
    """Runs an async test, whose `hutch` comes from the fixture."""
    return wraps(story)(lambda hutch, **others: hutch.run(lambda: story(hutch, **others)))


@pytest.fixture
def hutch(monkeypatch):
    return with_stand_in_reducers(Hutch(), monkeypatch)


def with_stand_in_reducers(hutch, monkeypatch):
    # The edge nodes' stand-in has no calibration, and no lane can build it. test_jungfrau_steering.py has real ones.
    monkeypatch.setattr("beamloop.edge.settings.reduction.require_fit", lambda *_: None)
    monkeypatch.setattr(Lane, "reducer", property(lambda _: hutch.lane_reducer))
    monkeypatch.setattr(
        Lane, "reducer_at", lambda _, run, frame: hutch.earlier.get(frame, hutch.lane_reducer)
    )
    return hutch


@pytest.mark.parametrize("firsts", [(7001, 7021, 7050), (1, 1, 1)])
@in_hutch
async def test_each_acquisition_is_a_run_whatever_becomes_of_its_end(hutch, firsts):
    for first, ends in zip(firsts, ([], [*PORTS] * 3, [1]), strict=True):
        await hutch.acquire(20, first, ends=ends)
    assert await hutch.counts_when_final() == [[20, 20]] * 3
    assert hutch.numbers == {shot: shot % 20 for shot in range(60)}
    assert not hutch.masked
    assert "detector" not in hutch.warnings


@in_hutch
async def test_a_fall_without_a_new_id_is_saved_with_an_alarm(hutch):
    hutch.writes_files = False
    await hutch.acquire(20)
    await asyncio.sleep(0.1)
    await hutch.acquire(20, how=lambda *_: {"addJsonHeader": {"sample": "thaumatin"}})
    assert await hutch.counts_when_final() == [[20, 20]] * 2
    assert "fallen without a new acquisition id" in await hutch.alarms()
    assert "rx_jsonpara acquisition" in await hutch.alarms()
    assert "detector" not in hutch.warnings
    await hutch.acquire(20, first=21)
    await hutch.acquire(20, how=lambda _, port: {"addJsonHeader": {"acquisition": "a", "module": str(port)}})
    assert await hutch.counts_when_final() == [[20, 20]] * 4
    assert sorted(hutch.stored) == list(range(80))
    assert not hutch.masked


@in_hutch
async def test_the_first_acquisition_after_a_power_cycle_is_saved(hutch):
    hutch.writes_files = False
    await hutch.acquire(20, first=7001)
    await hutch.acquire(20)
    assert await hutch.counts_when_final() == [[20, 20], [20, 20]]
    assert not hutch.masked
    assert "detector" not in hutch.warnings
    assert "as after a power cycle" in await hutch.alarms()


@in_hutch
async def test_a_restarted_gateway_masks_no_port_whose_receiver_had_restarted_before(hutch):
    def other_index(_, port):
        return {"fileIndex": 3 * (port < 2)}

    await hutch.acquire(20, how=lambda *_: {"fileIndex": 3})
    acquiring = asyncio.create_task(hutch.acquire(600, first=21, how=other_index))
    await asyncio.sleep(1.5)
    hutch.world.kill("gateway")
    await asyncio.sleep(0.5)
    hutch.world.start("gateway")
    await acquiring
    assert await hutch.counts_when_final() == [[20, 20], [len(hutch.stored) - 20, 600]]
    assert 619 in hutch.stored
    assert len(hutch.masked) <= 1  # The gateway may start between the parts of a frame.


@in_hutch
async def test_what_a_gateway_missed_over_an_end_is_listed_as_missing_once_the_numbers_run_on(hutch):
    acquiring = asyncio.create_task(hutch.acquire(300))
    await asyncio.sleep(1.5)
    hutch.world.kill("gateway")
    await acquiring
    await asyncio.sleep(0.1)
    hutch.world.start("gateway")
    await asyncio.sleep(3)
    await hutch.acquire(50, first=301)
    assert await hutch.counts_when_final() == [[len(hutch.stored) - 50, 300], [50, 50]]
    assert len(hutch.stored) < 250
    assert "missed the end" in hutch.warnings


@in_hutch
async def test_lost_packets_are_masked_with_a_warning_and_a_frame_that_is_mostly_lost_is_missing(hutch):
    changes = {(3, 1): {"lost": [0, 63]}, (5, 2): {"lost": [9], "padded": False}, (7, 0): {"lost": PACKETS}}
    changes |= {
        (9, 3): None,
        (11, 0): None,
        (11, 1): {"lost": PACKETS},
        (11, 2): {"lost": [1]},
        (19, 2): None,
    }
    await hutch.acquire(20, how=lambda *place: changes.get(place, {}))
    assert await hutch.counts_when_final() == [[19, 20]]
    assert hutch.masked == {3: {(1, 0), (1, 63)}, 5: whole(2), 7: whole(0), 9: whole(3), 19: whole(2)}
    assert 11 not in hutch.stored
    for what in "packets", "port 2":
        assert f"lack {what}" in hutch.warnings
    assert "Less than half" in await hutch.alarms()


@in_hutch
async def test_a_port_that_missed_the_start_is_joined_by_frame_number(hutch):
    await hutch.acquire(
        20, how=lambda index, port: {} if port else {"index": index - 2} if index >= 2 else None
    )
    assert await hutch.counts_when_final() == [[20, 20]]
    assert hutch.masked == {0: whole(0), 1: whole(0)}


@pytest.mark.parametrize("offset", [1, 5, 100_000])
@in_hutch
async def test_a_module_that_numbers_its_frames_differently_is_masked(hutch, offset):
    await hutch.acquire(60, how=lambda index, port: {"number": 1 + index + offset * (port == 0)})
    await hutch.counts_when_final()
    assert hutch.masked == dict.fromkeys(range(60), whole(0))
    assert "lack port 0" in hutch.warnings


@pytest.mark.parametrize("offset", [-1, 1, 7])
@in_hutch
async def test_offset_numbers_are_found_though_each_module_has_its_own_clock(hutch, offset):
    for first in 10, 70:
        await hutch.acquire(
            60,
            how=lambda index, port, first=first: {
                "number": first + index + offset * (port == 0),
                "time_s": index / RATE_HZ + 0.003 * port,
            },
        )
        await asyncio.sleep(1)
    await hutch.counts_when_final()
    assert hutch.masked == dict.fromkeys(range(120), whole(0))
    assert len(hutch.runs) == 2


@in_hutch
async def test_offset_numbers_are_found_by_a_gateway_that_missed_the_start(hutch):
    await hutch.acquire(40, how=lambda index, port: {"number": index + (port == 1)} if index > 9 else None)
    await hutch.counts_when_final()
    assert hutch.masked == dict.fromkeys(range(10, 40), whole(1))


@in_hutch
async def test_a_module_is_masked_from_when_it_misses_a_trigger_but_not_for_a_drifting_clock(hutch):
    def how(index, port):
        own = index - (port == 0 and index > 300)
        time_s = index / RATE_HZ * (1 + 5e-5 * port) + 0.003 * port
        return None if (index, port) == (300, 0) else {"number": 1 + own, "index": own, "time_s": time_s}

    await hutch.acquire(320, how=how)
    assert await hutch.counts_when_final() == [[320, 320]]
    assert hutch.masked == dict.fromkeys(range(300, 320), whole(0))


@pytest.mark.parametrize(("cell", "n_stored"), [(3, 20), (15, 0)])
@in_hutch
async def test_frames_wait_until_the_calibration_in_force_is_known(hutch, cell, n_stored):
    hutch.lane_reducer = None
    await hutch.acquire(20, how=lambda *_: {"detSpec3": cell << 8})
    await asyncio.sleep(1)
    hutch.lane_reducer = SimpleNamespace(
        calibration=Jungfrau(CALIBRATION.pedestal, CALIBRATION.gain, 12400, 3)
    )
    assert await hutch.counts_when_final() == [[n_stored, 20]]


@pytest.mark.parametrize(("cell", "stored"), [(3, range(2, 10)), (15, range(10, 20))])
@in_hutch
async def test_a_late_frame_must_fit_the_calibration_of_its_capture(hutch, cell, stored):
    earlier = SimpleNamespace(calibration=Jungfrau(CALIBRATION.pedestal, CALIBRATION.gain, 12400, 3))
    hutch.earlier = dict.fromkeys(range(10), earlier) | dict.fromkeys(range(2))
    await hutch.acquire(20, how=lambda *_: {"detSpec3": cell << 8})
    assert await hutch.counts_when_final() == [[len(stored), 20]]
    assert sorted(hutch.stored) == list(stored)


@in_hutch
async def test_a_module_that_is_late_by_whole_acquisitions_of_the_same_numbers_is_waited_for(hutch):
    for _ in range(3):
        await hutch.acquire(10, late={2: 0.3})
    assert await hutch.counts_when_final() == [[10, 10]] * 3
    assert not hutch.masked


@in_hutch
async def test_a_module_that_is_too_late_is_masked_until_it_is_in_time(hutch):
    for _ in range(3):
        await hutch.acquire(50, late={2: 0.8})
    await asyncio.sleep(1)
    await hutch.acquire(20)
    assert await hutch.counts_when_final() == [[50, 50]] * 3 + [[20, 20]]
    hutch.masked.pop(150, None)  # It shows only with this frame that it is in time again.
    assert hutch.masked == dict.fromkeys(range(150), whole(2))
    assert "lack port 2" in hutch.warnings


@in_hutch
async def test_a_module_that_was_silent_while_the_numbers_were_set_back_returns_after_a_pause(hutch):
    await hutch.acquire(10)
    await hutch.acquire(10, how=lambda _, port: {} if port else None, ends=PORTS[1:])
    await asyncio.sleep(12)
    await hutch.acquire(10)
    assert await hutch.counts_when_final() == [[10, 10]] * 3
    assert hutch.masked == dict.fromkeys(range(10, 20), whole(0))


@in_hutch
async def test_a_restarted_gateway_carries_on_the_run_and_still_tells_frames_before_a_move_from_those_after(
    hutch,
):
    acquiring = asyncio.create_task(hutch.acquire(700, first=9000))
    await asyncio.sleep(2)
    hutch.world.power_loss("gateway")
    await asyncio.sleep(0.5)
    hutch.world.start("gateway")
    await asyncio.sleep(2.5)
    hutch.jet_um, moved_at = 1.0, hutch.shots
    await acquiring
    assert await hutch.counts_when_final() == [[len(hutch.stored), 700]]
    assert len(hutch.stored) > 640
    assert all(shot == number for shot, number in hutch.numbers.items())
    last = hutch.results[-1]
    assert last.kind == "steady"
    assert 700 - moved_at - 60 < last.edge.coverage.captured <= 700 - moved_at


@in_hutch
async def test_no_frame_is_captured_twice_if_the_stream_has_fallen_behind_while_the_gateway_was_down(hutch):
    late = dict.fromkeys(PORTS, 0.0)
    # Only every tenth frame is sent, to keep the test short.
    acquiring = asyncio.create_task(
        hutch.acquire(901, how=lambda index, _: None if index % 10 else {}, late=late)
    )
    await asyncio.sleep(7)
    hutch.world.power_loss("gateway")
    late.update(dict.fromkeys(PORTS, 2.0))
    await asyncio.sleep(0.5)
    hutch.world.start("gateway")
    await acquiring
    await asyncio.sleep(2)
    assert await hutch.counts_when_final() == [[len(hutch.stored), 901]]


@in_hutch
async def test_a_restarted_gateway_does_not_take_another_acquisition_of_the_same_numbers_for_its_run(hutch):
    hutch.writes_files = False
    await hutch.acquire(200, ends=[])
    await asyncio.sleep(0.5)
    hutch.world.kill("gateway")
    acquiring = asyncio.create_task(hutch.acquire(100))
    await asyncio.sleep(0.5)
    hutch.world.start("gateway")
    await acquiring
    assert await hutch.counts_when_final() == [[200, 200], [len(hutch.stored) - 200, 100]]
    assert len(set(hutch.stored.values())) == len(hutch.stored) > 245
    assert "its end was not seen" in hutch.warnings


@pytest.mark.parametrize(
    ("settings", "cause"),
    [
        (0, "storage cell 15"),
        (CELL_15 | 1, "high gain"),
        (CELL_15 | 1 << 12, "forced"),
        (CELL_15 | 2, "fixed"),
    ],
)
@in_hutch
async def test_frames_that_the_calibration_does_not_fit_are_refused_with_the_cause(hutch, settings, cause):
    await hutch.acquire(20, how=lambda index, port: {"detSpec3": settings} if index % 2 and port == 3 else {})
    assert await hutch.counts_when_final() == [[10, 20]]
    assert sorted(hutch.stored) == list(range(0, 20, 2))
    assert cause in hutch.warnings
    assert cause in await hutch.alarms()


@pytest.mark.parametrize(
    ("message", "cause"),
    [
        ([b"\xff{", b"", b""], "not from slsReceiver"),
        ([DETECTOR.header(0, -1, 0, 0)], "not from slsReceiver"),
        ([DETECTOR.header(0, 1, 0, 0, detType=1), b""], "not a JUNGFRAU"),
        ([DETECTOR.header(0, 1, 0, 0, detshape=[2, 4]), b""], "has 8 ports"),
        ([DETECTOR.header(0, 1, 0, 0, row=2), b""], "has row 2"),
    ],
)
@in_hutch
async def test_a_bad_message_raises_an_alarm_and_the_stream_goes_on(hutch, message, cause):
    hutch.send(0, message)
    await hutch.acquire(3, first=10)
    assert await hutch.counts_when_final() == [[3, 3]]
    assert not hutch.masked
    assert cause in await hutch.alarms()


@in_hutch
async def test_each_frame_is_offered_with_its_pulse_id_and_without_a_port_of_another_pulse(
    hutch, monkeypatch
):
    offer, offered = Lane.offer, {}

    def note_values(lane, run, info, pixels, *, values, **others):
        offered.update(zip(info["frame"].tolist(), values["pulse_id"], strict=True))
        offer(lane, run, info, pixels, **others)

    monkeypatch.setattr(Lane, "offer", note_values)
    await hutch.acquire(20, how=lambda index, port: {"detSpec1": 2**62 + index + (port == 1 and index >= 10)})
    assert await hutch.counts_when_final() == [[20, 20]]
    assert offered == {index: 2**62 + index for index in range(20)}
    assert hutch.masked == dict.fromkeys(range(10, 20), whole(1))
    assert "pulse id differs" in hutch.warnings


@in_hutch
async def test_a_full_buffer_costs_whole_frames_which_are_listed_as_missing(hutch):
    await hutch.acquire(5)
    await asyncio.sleep(1)
    hutch.world.pause("gateway")
    await hutch.acquire(BUFFER_FRAMES + 30, first=6, late={1: 0.1})
    hutch.world.resume("gateway")
    assert await hutch.counts_when_final() == [[5, 5], [BUFFER_FRAMES, BUFFER_FRAMES + 30]]
    assert not hutch.masked
    assert "buffer was full" in hutch.warnings


@pytest.mark.parametrize("rate_hz", [RATE_HZ, 5 * RATE_HZ])
@in_hutch
async def test_a_stream_that_is_held_up_from_its_first_frame_does_not_count_under_the_next_setting(
    hutch, rate_hz
):
    await hutch.acquire(20)
    await asyncio.sleep(1)
    hutch.hold()
    await hutch.acquire(150, first=21)
    hutch.jet_um = 1.0
    await asyncio.sleep(2)
    await hutch.release(rate_hz)
    assert await hutch.counts_when_final() == [[20, 20], [150, 150]]
    assert not any(
        result.edge.coverage.captured
        for result in hutch.results
        if result.kind == "steady" and result.setting["jet_um"] == 1
    )


@in_hutch
async def test_a_stream_that_was_held_up_counts_in_a_steady_epoch_again_once_it_has_caught_up(hutch):
    hutch.hold()
    acquiring = asyncio.create_task(hutch.acquire(600))
    await asyncio.sleep(1)
    await hutch.release(5 * RATE_HZ)
    await acquiring
    assert await hutch.counts_when_final() == [[600, 600]]
    assert sum(result.edge.coverage.captured for result in hutch.results if result.kind == "steady") > 400


@in_hutch
async def test_parts_that_lie_in_different_slots_are_put_together_and_every_cell_comes_back(hutch):
    hutch.ring.lent[2, :8] = True
    await hutch.acquire(30, how=lambda *place: None if place == (5, 1) else {})
    assert await hutch.counts_when_final() == [[30, 30]]
    assert hutch.masked == {5: whole(1)}
    assert hutch.ring.lent.sum() == 8


UNSEEN = pytest.mark.xfail(strict=True, reason="Rows of a frame that never came look like new ones.")


@pytest.mark.parametrize("earlier", [1, pytest.param(5, marks=UNSEEN)], ids=["seen", "unseen"])
@in_hutch
async def test_rows_that_repeat_an_earlier_frames_noise_are_masked_as_a_lost_packet(hutch, earlier):
    parts = np.random.default_rng(0).integers(2000, 2030, (6, 256, 1024), np.uint16)
    parts[:, :, -1] = 4 * np.arange(6)[:, np.newaxis]
    parts[4, 28:32] = parts[earlier, 28:32]
    await hutch.acquire(5, how=lambda index, port: {} if port else {"pixels": parts[index]})
    assert await hutch.counts_when_final() == [[5, 5]]
    assert hutch.masked == {4: {(0, 7)}}


def test_many_stale_packets_are_masked_and_rows_without_noise_are_not():
    parts, stale = np.random.default_rng(0).integers(2000, 2030, (2, 256, 1024), np.uint16), StalePackets()
    parts[1, :40], parts[:, 40:44] = parts[0, :40], 2000
    assert [stale.mask(it) for it in parts] == [0, 10]


@in_hutch
async def test_a_part_of_the_wrong_size_is_masked(hutch):
    await hutch.acquire(3, how=lambda *place: {"pixels": np.ones(4096, np.uint16)} if place == (1, 2) else {})
    assert await hutch.counts_when_final() == [[3, 3]]
    assert hutch.masked == {1: whole(2)}
    assert "sent 8192 bytes" in await hutch.alarms()


@in_hutch
async def test_a_port_that_falls_behind_but_keeps_sending_is_waited_for(hutch):
    acquiring = asyncio.create_task(hutch.acquire(40, late=(late := {1: 0.0})))
    while not acquiring.done():
        await asyncio.sleep(0.01)
        late[1] += 0.03
    assert await hutch.counts_when_final() == [[40, 40]]
    assert not hutch.masked


@in_hutch
async def test_two_modules_that_claim_one_place_are_both_masked(hutch):
    await hutch.acquire(3, how=lambda _, port: {} if port else {"row": 1})
    assert await hutch.counts_when_final() == [[3, 3]]
    assert hutch.masked == dict.fromkeys(range(3), whole(0, 1))
    assert "Two ports" in await hutch.alarms()


def test_a_cluster_file_that_does_not_suit_a_jungfrau_is_refused_at_once(tmp_path):
    CALIBRATION.save(path := tmp_path / "calibration.npz")
    good = Hutch().cluster
    calibrated = replace(good, detector=replace(good.detector, calibration=str(path)))
    for cluster, cause in [
        (Beamline().cluster, "stream_delay_s"),
        (good, "three gain stages"),
        (calibrated, "3 ports do not fill"),
    ]:
        with pytest.raises(InputError, match=cause):
            launch.run_gateway(cluster, tmp_path, launch.addresses_of("127.0.0.1", 3), 0, range(1), 1, 1)


def test_the_ports_are_shared_out_among_the_machines():
    assert launch.addresses_of("a,b:40000", 4) == ["a:30001", "a:30002", "b:40000", "b:40001"]
    for hosts in "a,b,c", "a,a:30002", "a:65534", "", "a..b":
        with pytest.raises(InputError, match="4 different ports"):
            launch.addresses_of(hosts, 4)


@in_hutch
async def test_a_hung_disk_costs_no_frame(hutch):
    await hutch.acquire(20)
    host = hutch.world.hosts["gateway"]
    offload = host.offload
    host.offload = lambda call, *more: asyncio.Future() if call == host.disk.replace else offload(call, *more)
    for first in 21, 321:
        await hutch.acquire(300, first)
    assert await hutch.counts_when_final() == [[20, 20], [300, 300], [300, 300]]
