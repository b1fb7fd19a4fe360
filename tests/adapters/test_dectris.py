"""The gateway with a real store, agent, edge nodes and ledger, in virtual time. A frame is one pixel."""

import asyncio
from collections import deque
from contextlib import aclosing
from functools import partial

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from beamloop.adapters.dectris.messages import parse_message, parsing
from beamloop.adapters.gateway import receiver, serving
from beamloop.adapters.gateway.clock import ClockReading
from beamloop.adapters.gateway.messages import End
from beamloop.config.cluster import Cluster, Node
from beamloop.config.detector import DetectorConfig
from beamloop.config.indexing import IndexingConfig
from beamloop.config.instrument import InstrumentConfig, KnobConfig
from beamloop.control.instrument import KnobReading, serve_knobs
from beamloop.control.store import open_store
from beamloop.deploy.roles import program_of
from beamloop.errors import InputError
from beamloop.ledger.publishing.published import PREFIX, Published
from beamloop.net.calls import Caller, Router
from beamloop.net.health import Health, HealthRequest
from beamloop.science.formats.bslz4 import expand
from beamloop.sim.seeded.standins import CELL, GEOMETRY, OnePixelReducer
from beamloop.sim.store import run_store
from beamloop.sim.virtual import World
from tests.adapters.stream2 import detector_time, end, image, start

RATE_HZ = 100
BLANK = np.zeros((1, 1), np.uint16)


class Beamline:
    """The detector's socket is a queue. Whoever asks next gets the next message."""

    def __init__(self, buffer_bytes=1 << 30, standby=False, seed=0, stream_delay_s=None):
        self.world, self.seen = World(seed), Published()
        self.queue, self.stalled = deque(), False
        self.jet_um, self.number, self.began = 0.0, 0, None
        self.photon_evs, self.pixels, self.sources = {}, {}, [self._fetch] * 2
        self._buffer_bytes, self.edge_options = buffer_bytes, {"reducer": self}
        names = ["store", "agent", "ledger", "edge0", "edge1"]
        nodes = tuple(Node(name, name.rstrip("01"), f"{name}:1", threads=1) for name in names)
        instrument = InstrumentConfig(
            "gateway:1",
            "knobs:1",
            {"jet_um": KnobConfig((-9, 9))},
            counter_lag_s=0.2,
            standby_counters=("standby:1",) * standby,
        )
        self.cluster = Cluster(
            DetectorConfig("", RATE_HZ, resend_window_s=1.0, stream_delay_s=stream_delay_s),
            instrument,
            IndexingConfig("", at_hutch=False),
            nodes,
        )

    def run(self, story):
        async def whole():
            extras = {"edge": self.edge_options, "ledger": {"geometry": GEOMETRY, "cell": CELL.text()}}
            for node in self.cluster.node:
                program = run_store if node.role == "store" else program_of(node.role)
                self.world.start(
                    node.name, partial(program, cluster=self.cluster, node=node, **extras.get(node.role, {}))
                )
            self.world.start("knobs", self._serve_knobs)
            self.world.start("viewer", self._watch)
            for place, address in enumerate(self.cluster.instrument.counters):
                self.start_gateway(address.removesuffix(":1"), 2 * place, place)
            await asyncio.sleep(3)
            await story()

        self.world.run(whole())

    def start_gateway(self, name, first_lane, place=None):
        options = {"place": place, "first_lane": first_lane, "buffer_bytes": self._buffer_bytes}
        self.world.start(
            name,
            lambda host: serving.run(
                host, self.cluster, [*map(parsing, self.sources)], self.read_clock, **options
            ),
        )

    async def read_clock(self):
        await asyncio.sleep(0.002)
        return ClockReading(detector_time(), 0.001)

    async def expose(self, count, wanted=lambda number: True, series=1):
        for _ in range(count):
            self.began = self.world.now() if self.number == 0 else self.began
            message = image(self.number, BLANK, self.world.now() - self.began, series)
            await asyncio.sleep(1 / RATE_HZ)
            self.queue.extend([message] * wanted(self.number))
            self.number += 1

    async def until(self, condition):
        async with asyncio.timeout(30):
            while not condition():
                await asyncio.sleep(0.05)

    async def counts_when_final(self):
        """For each run: included and captured."""
        await asyncio.sleep(3)
        await self.until(lambda: self.results and all(result.state == "final" for result in self.results))
        counts = {}
        for result in self.results:
            coverage = result.edge.coverage
            counts[result.run] = np.add(
                counts.get(result.run, 0), (coverage.included, coverage.captured)
            ).tolist()
        return list(counts.values())

    async def alarms(self):
        health = await Caller(self.world.host("operator"), "gateway:1").call(
            HealthRequest(), Health, timeout_s=1
        )
        return " ".join(health.alarms)

    @property
    def results(self):
        return [result for _, result in sorted(self.seen.results.items())]

    @property
    def runs(self):
        """In order. Numbers are left out when another gateway takes over."""
        return sorted({result.run for result in self.results})

    def reduce(self, run, frames, info):
        self.photon_evs |= dict(zip(info["frame"].tolist(), info["photon_ev"].tolist(), strict=True))
        self.pixels |= {(run, int(n)): it.item() for n, it in zip(info["frame"], frames, strict=True)}
        return OnePixelReducer(self.world.random).reduce(run, frames, info)

    def read(self):
        return KnobReading({"jet_um": self.jet_um}, False, str(self.jet_um))

    async def _fetch(self):
        await asyncio.sleep(0.001 if self.queue else self.world.random.uniform(0.01, 0.03))
        return [self.queue.popleft()] if self.queue and not self.stalled else []

    async def _serve_knobs(self, host):
        serve_knobs(router := Router(), self)
        async with host.listen("knobs:1", router):
            await asyncio.Future()

    async def _watch(self, host):
        async with aclosing(open_store(host, self.cluster).watch(PREFIX)) as updates:
            async for update in updates:
                for key, value in update.entries.items():
                    self.seen.apply(key, value)


def frames(*numbers, series=1):
    return [image(number, BLANK, series=series) for number in numbers]


limited_start = partial(start, saturation_value=900)


@pytest.fixture
def saturations(monkeypatch):
    """Those with which images were offered. Only `start` has one."""
    seen, limited = set(), receiver._limited
    monkeypatch.setattr(receiver, "_limited", lambda pixels, it: seen.add(it) or limited(pixels, it))
    return seen


@pytest.mark.parametrize(
    ("messages", "counts"),
    [
        ([limited_start(), *frames(0), end(), *frames(1, 2)], [[3, 3]]),
        ([limited_start(), *frames(0, 1, 2), end(), end()], [[3, 3]]),
        ([*frames(2, 0), end(), limited_start(), *frames(1, 1)], [[3, 3]]),
        ([limited_start(number_of_images=1_000_000), *frames(*range(7)), end()], [[7, 7]]),
        (
            [limited_start(), *frames(0, 1), limited_start(2), *frames(0, 1, 2, series=2), end(2)],
            [[2, 2], [3, 3]],
        ),
        ([limited_start(), *frames(0, 1), end(), limited_start(), *frames(0, 1, 2), end()], [[2, 2], [3, 3]]),
        ([limited_start(), end(), limited_start(2), *frames(0, series=2), end(2)], [[1, 1]]),
        (
            [
                limited_start(),
                b"",
                b'{"htype": "dimage-1.0"}',
                *frames(0),
                frames(1)[0][:-1],
                *frames(2),
                end(),
            ],
            [[2, 3]],
        ),
    ],
    ids=[
        "end early",
        "end twice",
        "start late",
        "cut short",
        "no end",
        "reused id",
        "empty series",
        "damage",
    ],
)
def test_every_image_counts_once_however_the_messages_come(messages, counts, saturations):
    beamline = Beamline()

    async def story():
        beamline.queue += messages
        assert [pair for pair in await beamline.counts_when_final() if pair[1]] == counts

    beamline.run(story)
    assert saturations == {900}
    assert set(np.isnan([*beamline.photon_evs.values()])) == {True}


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("numbers", [(1, 2, 3), (7, 1, 2)], ids=["rising", "rebooted"])
def test_a_backlog_of_several_series_is_counted_whole_though_one_receiver_lags(seed, numbers):
    beamline, random = Beamline(), np.random.default_rng(seed)
    sockets = [deque(), deque()]

    async def fetch(socket, seconds):
        await asyncio.sleep(seconds if socket else 0.02)
        return [socket.popleft()] if socket else []

    beamline.sources = [partial(fetch, sockets[0], 0.001), partial(fetch, sockets[1], 0.1)]

    async def story():
        for count, series in enumerate(numbers, 2):
            for message in start(series), *frames(*range(count), series=series), end(series):
                sockets[int(random.random() < 0.6)].append(message)
        assert await beamline.counts_when_final() == [[2, 2], [3, 3], [4, 4]]

    beamline.run(story)


def test_after_three_images_and_silence_the_epoch_is_stale_and_can_be_closed():
    beamline = Beamline()

    async def story():
        beamline.queue += [start(), *frames(0, 1, 2)]
        await asyncio.sleep(5)
        idle = beamline.seen.current
        assert (idle.state, idle.edge.stale) == ("open", True)
        beamline.jet_um = 1.0
        await beamline.until(lambda: beamline.seen.results[idle.epoch].state == "final")
        assert sum(result.edge.coverage.included for result in beamline.results) == 3

    beamline.run(story)


def test_a_second_client_shows_in_the_coverage_and_is_named():
    beamline = Beamline()

    async def story():
        await beamline.expose(301, lambda number: number % 2 == 0)  # It took `start` too.
        assert "second client" in " ".join(beamline.seen.current.warnings)
        assert "second client" in await beamline.alarms()
        beamline.queue.append(end())
        assert await beamline.counts_when_final() == [[151, 301]]

    beamline.run(story)


def test_a_further_gateway_shares_the_series_and_its_metadata(saturations):
    beamline = Beamline()

    async def story():
        beamline.start_gateway("further", 2)
        beamline.queue.append(limited_start())
        await beamline.expose(300)
        beamline.queue.append(end())
        assert await beamline.counts_when_final() == [[300, 300]]
        assert not await beamline.alarms()
        health = await Caller(beamline.world.host("operator"), "gateway:1").call(
            HealthRequest(), Health, timeout_s=1
        )
        assert 30 < health.gauges["frames_saved_total"] < 270

    beamline.run(story)
    assert saturations == {900}
    assert set(np.isnan([*beamline.photon_evs.values()])) == {True}


@pytest.mark.parametrize("encoding", [None, "bslz4", "lz4"])
@pytest.mark.parametrize("dtype", ["u2", "u4"])
def test_counts_over_the_saturation_of_their_series_are_flagged_whoever_takes_them(encoding, dtype):
    beamline, flag = Beamline(), np.iinfo(dtype).max
    limits = [{"saturation_value": 900}, {"saturation_value": 1 << 32}, {"saturation_value": 0}, {}]

    async def story():
        beamline.start_gateway("further", 2)
        for series, limit in enumerate(limits, 1):
            beamline.queue.append(start(series, **limit))
            for number in range(20):
                frame = np.full((1, 1), 890 + number, dtype)
                beamline.queue.append(image(number, frame, series=series, encoding=encoding))
            beamline.queue.append(end(series))
            await asyncio.sleep(2)

    beamline.run(story)
    seen = [value for _, value in sorted(beamline.pixels.items())]
    assert seen == [*range(890, 901), *[flag] * 9, *[*range(890, 910)] * 3]


def test_a_restarted_gateway_carries_on_the_run_and_what_it_held_is_missing(saturations):
    beamline = Beamline()

    async def story():
        beamline.queue.append(limited_start())
        await beamline.expose(300)
        await asyncio.sleep(0.2)
        for name in "edge0", "edge1":
            beamline.world.kill(name)
        await beamline.expose(20)
        await asyncio.sleep(0.1)
        beamline.world.power_loss("gateway")
        await beamline.expose(50)
        for name in "edge0", "edge1", "gateway":
            beamline.world.start(name)
        await beamline.expose(300)
        beamline.queue.append(end())
        assert await beamline.counts_when_final() == [[650, 670]]

    beamline.run(story)
    assert saturations == {900}
    assert set(np.isnan([*beamline.photon_evs.values()])) == {True}


def harm(world, fault, name):
    """Returns what undoes it."""
    if fault == "pause":
        world.pause(name)
        return lambda: world.resume(name)
    if fault.startswith("cut from "):
        others = {"agent": ["agent"], "gateway": [{"gateway": "standby", "standby": "gateway"}[name]]}
        world.partition([name], others[fault.removeprefix("cut from ")])
        return world.heal
    getattr(world, fault)(name)
    return lambda: world.start(name)


@pytest.mark.parametrize(
    ("seed", "fault"), list(enumerate(["power_loss", "wipe", "pause", "cut from agent", "cut from gateway"]))
)
def test_with_a_standby_either_gateway_can_fail_and_runs_and_settings_stay_right(fault, seed):
    beamline, moved_at = Beamline(standby=True, seed=seed), {}

    async def story():
        for series, name in enumerate(["gateway", "standby", "gateway"], 1):
            beamline.number = 0
            beamline.queue.append(start(series))
            await beamline.expose(300 + 7 * seed, series=series)
            undo = harm(beamline.world, fault, name)
            await beamline.expose(30, series=series)
            beamline.jet_um, moved_at[series] = float(series), beamline.number
            await beamline.expose(370, series=series)
            now = beamline.seen.current
            assert (now.kind, now.run, now.setting["jet_um"]) == ("steady", beamline.runs[series - 1], series)
            assert len(beamline.runs) == series
            assert not now.edge.stale or fault == "cut from gateway"
            undo()
            await beamline.expose(300 - 7 * seed, series=series)
            beamline.queue.append(end(series))
            await asyncio.sleep(2)
        counts = await beamline.counts_when_final()
        assert [captured for _, captured in counts] == [1000] * 3
        died = fault in ("kill", "power_loss", "wipe")  # What it held was not acknowledged.
        assert all(included >= 1000 - 10 * died for included, _ in counts)

    beamline.run(story)
    for it in beamline.results:
        if it.kind == "steady" and it.edge.coverage.captured:
            series = beamline.runs.index(it.run) + 1
            after = it.setting["jet_um"] == series
            assert it.first_frame >= moved_at[series] if after else it.end_frame <= moved_at[series]


@pytest.mark.parametrize("fault", ["kill", "pause", "cut from agent", "cut from gateway"])
@pytest.mark.parametrize("before_s", [0.0, 3.0])
def test_a_series_that_begins_while_the_first_gateway_is_away_is_one_run(fault, before_s):
    beamline = Beamline(standby=True)

    async def story():
        beamline.queue += [start(), *frames(0, 1), end()]
        await asyncio.sleep(3)
        undo, beamline.number = harm(beamline.world, fault, "gateway"), 0
        await asyncio.sleep(before_s + 0.05)
        beamline.queue.append(start(2))
        await beamline.expose(700, series=2)
        undo()
        await beamline.expose(300, series=2)
        beamline.queue.append(end(2))
        assert await beamline.counts_when_final() == [[2, 2], [1000, 1000]]

    beamline.run(story)


def test_an_image_that_lay_with_a_paused_gateway_never_counts_under_the_next_setting():
    beamline = Beamline(standby=True)

    async def story():
        beamline.queue += [start(), image(0, BLANK, 0.0)]
        await asyncio.sleep(3)
        beamline.world.pause("standby")  # Image 1 is taken now, and stays in its socket.
        await asyncio.sleep(1)
        beamline.jet_um = 1.0
        await asyncio.sleep(2)
        beamline.queue.append(image(2, BLANK, 6.0))
        await asyncio.sleep(1)
        beamline.world.resume("standby")
        beamline.queue += [image(1, BLANK, 3.0), end()]
        assert await beamline.counts_when_final() == [[3, 3]]

    beamline.run(story)
    (holder,) = [it for it in beamline.results if it.first_frame <= 1 < it.end_frame]
    assert holder.kind == "transition"


@pytest.mark.parametrize("late_s", [0.5, 2, 20])
@pytest.mark.parametrize("between", ["nothing", "end", "a move"])
def test_an_image_that_comes_after_the_next_series_is_counted_but_under_no_setting(between, late_s):
    beamline = Beamline()

    async def story():
        beamline.queue += [start(), *frames(0, 1), *[end()] * (between == "end")]
        await asyncio.sleep(2)
        beamline.jet_um = float(between == "a move")
        await asyncio.sleep(2)
        beamline.queue += [start(2), *frames(0, series=2)]
        await asyncio.sleep(late_s)
        beamline.queue += [*frames(2), *frames(1, series=2), end(2)]
        assert await beamline.counts_when_final() == [[3, 3], [2, 2]]

    beamline.run(story)
    assert [it.kind for it in beamline.results if it.run == 1 and it.first_frame <= 2 < it.end_frame] == [
        "transition"
    ]
    assert (beamline.results[-1].run, beamline.results[-1].kind) == (2, "steady")


@pytest.mark.parametrize("before", [0, 2])
def test_a_series_whose_only_image_comes_late_does_not_end_the_one_after_it(before):
    beamline = Beamline()

    async def story():
        beamline.queue += [start(1), *frames(*range(before)), end(1)] * bool(before)
        await asyncio.sleep(2)
        beamline.world.pause("agent")  # So that it finds both series in one reading.
        beamline.queue += [start(2, number_of_images=1), end(2), start(3), *frames(0, series=3)]
        await asyncio.sleep(0.3)
        beamline.world.resume("agent")
        await asyncio.sleep(2)
        beamline.queue += frames(0, series=2)
        await asyncio.sleep(2)
        beamline.queue += [*frames(1, 2, series=3), end(3)]
        assert await beamline.counts_when_final() == [*[[2, 2]] * bool(before), [1, 1], [3, 3]]

    beamline.run(story)


def test_a_series_with_all_its_images_needs_no_transition_after_it():
    beamline = Beamline()

    async def story():
        for series in 1, 2, 3:
            beamline.queue += [start(series, number_of_images=2), *frames(0, 1, series=series), end(series)]
            await asyncio.sleep(2)
        assert await beamline.counts_when_final() == [[2, 2]] * 3

    beamline.run(story)
    assert {it.run: it.kind for it in beamline.results} == dict.fromkeys(
        (1, 2, 3), "steady"
    )  # The last of each.


def test_while_nothing_can_be_saved_frames_wait_in_the_detector_and_none_is_lost():
    beamline = Beamline(buffer_bytes=100)

    async def story():
        beamline.queue.append(start())
        await beamline.expose(100)
        beamline.world.kill("edge1")
        await beamline.expose(800)
        assert len(beamline.queue) > 700
        assert "pile up" in await beamline.alarms()
        beamline.world.start("edge1")
        await beamline.expose(300)
        beamline.queue.append(end())
        await beamline.until(lambda: not beamline.queue)
        assert await beamline.counts_when_final() == [[1200, 1200]]

    beamline.run(story)


async def move_during_a_stall_then_end(beamline):
    beamline.stalled = True
    await beamline.expose(100)
    beamline.jet_um = 1.0
    await beamline.expose(100)
    beamline.stalled = False
    await beamline.expose(300)
    beamline.queue.append(end())


def test_frames_that_a_stalled_stream_held_back_never_count_under_the_next_setting():
    beamline = Beamline()

    async def story():
        beamline.queue.append(start())
        await beamline.expose(200)
        await move_during_a_stall_then_end(beamline)
        assert await beamline.counts_when_final() == [[700, 700]]

    beamline.run(story)
    moved = [
        it
        for it in beamline.results
        if it.kind == "steady" and it.setting["jet_um"] and it.edge.coverage.captured
    ]
    assert min(result.first_frame for result in moved) >= 300
    assert sum(result.edge.coverage.captured for result in moved) > 200


@pytest.mark.parametrize("seed", range(4))
def test_a_series_that_was_held_back_from_its_first_image_on_never_counts_under_the_next_setting(seed):
    beamline = Beamline(seed=seed)

    async def story():
        beamline.queue.append(start())
        await asyncio.sleep(2)
        await move_during_a_stall_then_end(beamline)
        assert await beamline.counts_when_final() == [[500, 500]]

    beamline.run(story)
    held = [it for it in beamline.results if it.kind == "steady" and it.edge.coverage.captured]
    assert min(it.first_frame for it in held) >= 100


def test_a_counter_lag_too_short_to_be_true_is_refused():
    cluster = Cluster(
        DetectorConfig("", 1), InstrumentConfig("gateway:1", counter_lag_s=0.05), IndexingConfig(""), ()
    )
    world = World()
    with pytest.raises(InputError, match="counter_lag_s"):
        world.run(serving.run(world.host("gateway"), cluster, [], Beamline().read_clock))


@given(st.integers(0, 160), st.binary(max_size=6))
def test_any_damage_to_a_message_gives_a_message_or_an_input_error(place, junk):
    whole = image(1, BLANK, encoding="lz4")
    try:
        assert parse_message(whole[:place] + junk + whole[place + len(junk) :]).key
    except InputError as error:
        assert "not Stream V2" in str(error)


def test_a_start_with_no_photon_energy_is_read_and_a_chunk_of_another_element_size_is_not():
    assert parse_message(start(incident_energy=0, saturation_value=9)).saturation_value == 9
    assert parse_message(start()).header.photon_ev == 9500
    other_size = image(1, np.zeros((8, 8), "u2"), encoding="bslz4").replace(b"bslz4\x02", b"bslz4\x04")
    assert "elements of 4 bytes" in str(parse_message(other_size).pixels)


def test_a_large_chunk_is_not_copied_and_bytes_that_only_look_like_one_are_left_alone():
    frame = np.random.default_rng(0).poisson(5, (512, 512)).astype("u2")
    raw = image(1, frame, encoding="bslz4")
    pixels = parse_message(raw).pixels
    assert pixels.data.obj is raw
    assert np.array_equal(expand(pixels.encoding, pixels.data, pixels.shape, pixels.dtype), frame)
    lookalike = b"\xd9\xdc\xb4\x83\x63lz4\x00\x5a\x00\x00\x00\x01".ljust(64)
    assert parse_message(image(1, np.frombuffer(lookalike, "u1")[None])).pixels.tobytes() == lookalike


def test_the_recorded_messages_are_read_and_their_chunks_left_as_they_came(shared):
    folder = shared / "data/stream2"
    assert isinstance(parse_message((folder / "bslz4_16bit_000011.cbor").read_bytes()), End)
    for name, kind in ("bslz4_16bit_000001", ("bslz4", "uint16")), ("lz4_8bit_000001", ("lz4", "uint8")):
        raw = (folder / f"{name}.cbor").read_bytes()
        frames = [parse_message(raw, channel).pixels for channel in (None, "threshold_2", "difference")]
        assert {(it.encoding, it.dtype, it.shape, bytes(it.data) in raw) for it in frames} == {
            (*kind, (514, 1030), True)
        }
        low, high, difference = (
            expand(it.encoding, it.data, it.shape, it.dtype).astype(int) for it in frames
        )
        assert low.max() == 4
        assert np.array_equal(difference, np.where(low >= high, low - high, np.iinfo(kind[1]).max))
        assert "only threshold_1, threshold_2" in str(parse_message(raw, "threshold_9").pixels)
