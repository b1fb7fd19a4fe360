"""A user's own generator and plain knobs: their parts alone, and the manual's example on real processes."""

import asyncio
import math
import re
import shutil
import subprocess
import sys
import threading
import time
from contextlib import suppress
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import pytest

from beamloop.adapters.gateway.lateness import QUIET_S
from beamloop.adapters.gateway.messages import End, Image, Start
from beamloop.adapters.source.frames import GeneratorSource
from beamloop.adapters.source.knobs import PlainKnobs
from beamloop.adapters.source.runs import Runs
from beamloop.api.client.client import connect
from beamloop.config.cluster import Cluster
from beamloop.config.detector import DetectorConfig
from beamloop.config.file import write_cluster
from beamloop.config.indexing import IndexingConfig
from beamloop.config.instrument import InstrumentConfig, KnobConfig
from beamloop.config.tags import TagsConfig
from beamloop.deploy.layout import free_addresses, local_nodes
from beamloop.deploy.supervisor import Supervisor
from beamloop.errors import BeamloopError, InputError, Refused
from beamloop.model.records import NO_TAG
from beamloop.science.geometry import tiled_geometry
from beamloop.sim.virtual import World
from tests.adapters import facility

PAGE = Path(__file__).parents[2] / "docs/how-to/any-source.md"
INSTRUMENT = InstrumentConfig("gateway:1", "gateway:2", {"jet_um": KnobConfig((-9, 9))})
PIXELS = np.zeros((2, 2), np.uint16)


def messages_of(*items, stream_delay_s=0.1, by="sender"):
    detector, tags = DetectorConfig("", 100, stream_delay_s=stream_delay_s), TagsConfig(("off", "on"), by)
    cluster = SimpleNamespace(detector=detector, tags=tags, values={"pulse_id": "int", "x_mm": "float"})
    runs = Runs(cluster, "source")
    return [message for item in items for message in runs.messages(item, 0.0)]


def test_a_number_that_does_not_rise_begins_a_run():
    messages = messages_of(*((number, PIXELS) for number in (700, 701, 705, 705, 3, 4)))
    numbers = [message.number if isinstance(message, Image) else type(message) for message in messages]
    assert numbers == [Start, 0, 1, 5, End, Start, 0, End, Start, 0, 1]
    assert len({message.key for message in messages}) == 3
    assert [at for at, message in enumerate(messages) if getattr(message, "warnings", ())] == [3]
    assert messages[3].time_s == pytest.approx(0.05)


def test_a_frame_carries_its_values_and_a_copy_of_its_pixels():
    modules = np.arange(8.0).reshape(2, 2, 2)
    values = {"time_s": 1e9, "monitor": 0, "photon_ev": 9000, "slot": 7, "tag": "off", "other": object()}
    _, first, second = messages_of(
        (1, modules, values), (2, PIXELS, {"time_s": 1e9 + 2}), stream_delay_s=None
    )
    modules[:] = 0
    assert first.pixels.dtype == np.float32
    assert first.pixels.tolist() == [[0, 1], [2, 3], [4, 5], [6, 7]]
    assert (first.series_date_s, first.monitor, first.photon_ev, first.slot, first.tag) == (
        1e9,
        0,
        9000,
        7,
        0,
    )
    assert (second.time_s, second.tag, math.isnan(second.monitor)) == (2, NO_TAG, True)
    assert not np.shares_memory(second.pixels, PIXELS)


def test_declared_values_go_with_their_frame_and_a_wrong_one_costs_only_itself():
    _, good, bad = messages_of(
        (1, PIXELS, {"pulse_id": 2**62 + 1, "x_mm": 2}), (2, PIXELS, {"pulse_id": 0.5, "x_mm": 3})
    )
    assert (good.values, good.warnings) == ({"pulse_id": 2**62 + 1, "x_mm": 2.0}, ())
    assert (bad.values, bad.pixels.shape) == ({"x_mm": 3.0}, (2, 2))
    assert "pulse_id that is no int" in bad.warnings[0]


@pytest.mark.parametrize(
    ("pixels", "values", "cause"),
    [
        (None, {}, "no image"),
        (PIXELS, {"slot": -1}, "no usable slot"),
    ],
)
def test_a_frame_that_cannot_be_used_is_counted_and_named(pixels, values, cause):
    _, image = messages_of((1, pixels, values), by="slot")
    assert cause in str(image.pixels)
    assert cause in image.warnings[-1]


@pytest.mark.parametrize(
    "name", ["tag", "slot", "monitor", "photon_ev", "time_s", "x_mm", "pulse_id", "undeclared"]
)
@pytest.mark.parametrize("odd", ["dark", np.arange(3), [1, 2], {}, b"\xff", 1j])
def test_an_odd_value_costs_only_itself_and_is_named(name, odd):
    good = {"tag": "on", "slot": 3, "monitor": 2, "photon_ev": 9e3, "time_s": 1e9, "x_mm": 4, "pulse_id": 5}
    *_, image = messages_of((1, PIXELS, good), (2, PIXELS, good | {name: odd}), stream_delay_s=None)
    assert (image.number, image.pixels.shape) == (1, (2, 2))
    assert [name in warning for warning in image.warnings] == [True]
    assert image.tag == (NO_TAG if name == "tag" else 1)
    read = {"tag": image.tag == 1, "slot": image.slot == 3, "monitor": image.monitor == 2}
    read |= {"photon_ev": image.photon_ev == 9e3} | {it: it in image.values for it in ("x_mm", "pulse_id")}
    assert {key for key, is_there in read.items() if not is_there} == {name} & read.keys()


def test_values_are_taken_as_facilities_give_them():
    values = {
        "time_s": np.datetime64("2001-09-09T01:46:40.25", "ns"),
        "monitor": np.array([2.0], "f4"),
        "photon_ev": np.ma.masked,
        "tag": b"on",
        "pulse_id": np.float64(2e10),
        "x_mm": None,
    }
    _, image, bare = messages_of((np.array(7), PIXELS, values), (8.0, PIXELS, None), stream_delay_s=None)
    assert (image.series_date_s, image.monitor, image.tag) == (1e9 + 0.25, 2, 1)
    assert (image.values, image.warnings, bare.number) == ({"pulse_id": 2 * 10**10}, (), 1)
    assert math.isnan(image.photon_ev)


@pytest.mark.parametrize("none", [None, math.nan, np.datetime64("NaT")])
@pytest.mark.parametrize("stream_delay_s", [None, 0.1])
def test_a_shot_without_a_time_gets_the_earliest_that_it_can_have(none, stream_delay_s):
    times = 1e9, 1e9 + 0.004, none, 1e9 + 5
    items = ((number, PIXELS, {"time_s": time_s}) for number, time_s in enumerate(times))
    _, *images = messages_of(*items, stream_delay_s=stream_delay_s)
    assert [it.time_s for it in images] == pytest.approx([0, 0.004, 0.008, 5], abs=1e-6)


def test_a_first_shot_without_a_time_is_saved_and_leaves_the_others_dated():
    messages = messages_of((0, PIXELS, {"time_s": None}), (1, PIXELS, {"time_s": 1e9}), stream_delay_s=None)
    assert list(map(type, messages)) == [Start, Image, End, Start, Image]
    assert (messages[1].series_date_s, messages[4].series_date_s) == (None, 1e9)


@pytest.mark.parametrize(("dtype", "invalid"), [("u2", 65535), ("f8", math.nan)])
def test_masked_pixels_are_invalid(dtype, invalid):
    _, image = messages_of((1, np.ma.array([[1, 900]], dtype, mask=[[False, True]])))
    assert np.array_equal(image.pixels, [[1, invalid]], equal_nan=True)


def test_a_tag_follows_the_number_that_was_yielded_in_every_run():
    numbers = 401, 402, 10, 11, 7
    images = [
        it for it in messages_of(*((it, PIXELS) for it in numbers), by="frame") if isinstance(it, Image)
    ]
    assert [it.number % 2 for it in images] == [it % 2 for it in numbers]
    assert [it.first_frame for it in images] == [1, 1, 0, 0, 1]


def test_every_frame_of_the_first_run_vouches_that_it_has_lain_in_no_queue():
    images = [it for it in messages_of(*((it, PIXELS) for it in (5, 6, 0))) if isinstance(it, Image)]
    assert [it.published_after for it in images] == [0, 0.01, -math.inf]


@pytest.mark.parametrize("item", [PIXELS, None, (1.5, PIXELS), (1, PIXELS, 3), (1,), (1, PIXELS, {}, 4)])
def test_an_item_of_another_form_is_refused(item):
    with pytest.raises(InputError, match="must yield"):
        messages_of(item)


@pytest.mark.parametrize(("dtype", "turned"), [(">i4", True), ("<i4", False)])
def test_a_large_frame_is_copied_whole_and_in_this_machine_s_byte_order(dtype, turned):
    pixels = np.arange(1 + 2051 * 1030, dtype=dtype)[1:].reshape(1030, 2051)
    _, image = messages_of((1, pixels := pixels.T if turned else pixels))
    assert (image.pixels.dtype, image.pixels.flags.c_contiguous) == (np.int32, True)
    assert np.array_equal(image.pixels, pixels)
    assert pixels.flags.writeable
    assert not np.shares_memory(image.pixels, pixels)


@pytest.mark.parametrize("n_receivers", [1, 64])
def test_each_receiver_has_its_turn_before_the_counter_misses_it(n_receivers):
    world, cluster = World(0), SimpleNamespace(detector=DetectorConfig("", 100), tags=TagsConfig(), values={})
    host = SimpleNamespace(random=world.random, now=world.now)

    async def fetch_all():
        source, began = GeneratorSource(host, cluster, list, n_receivers), world.now()
        await asyncio.gather(*(source.fetch() for _ in range(n_receivers)))
        assert world.now() - began < QUIET_S / 2

    world.run(fetch_all())


def test_a_source_must_say_how_late_it_can_be():
    with pytest.raises(InputError, match="stream_delay_s"):
        messages_of((1, PIXELS), stream_delay_s=None)


def test_plain_knobs_show_a_move_a_turn_by_hand_and_a_failure():
    config, position, arrived = INSTRUMENT, [0.0], threading.Event()
    knobs = PlainKnobs(config, {"jet_um": (lambda: position[-1], lambda _: arrived.wait(), arrived.set)})
    at_rest = knobs.read()
    position.append(0.0005)
    assert (knobs.read().moving, knobs.read().stamps) == (False, at_rest.stamps)
    knobs.move("command", {"jet_um": 3.0})
    assert (moving := knobs.read()).moving
    assert moving.stamps != at_rest.stamps
    with pytest.raises(Refused, match="has not returned"):
        knobs.move("another", {"jet_um": 4.0})
    knobs.stop("command")
    while knobs.read().moving:
        time.sleep(0.001)
    position.append(1.0)
    assert [knobs.read().moving, knobs.read().moving] == [True, False]
    assert knobs.read().stamps != moving.stamps
    position.clear()
    with pytest.raises(Refused, match="IndexError"):
        knobs.read()
    for functions in {}, {"jet_um": float}, [float, float]:
        with pytest.raises(InputError, match="jet_um"):
            PlainKnobs(config, functions)


def test_a_stop_whose_function_fails_is_refused_once_the_other_knobs_are_stopped():
    knobs, stopped = {"jet_um": KnobConfig((-9, 9)), "x_um": KnobConfig((-9, 9))}, threading.Event()
    functions = {"jet_um": (float, print, [].pop), "x_um": (float, print, stopped.set)}
    with pytest.raises(Refused, match="stops jet_um has failed with IndexError"):
        PlainKnobs(InstrumentConfig("a:1", "a:1", knobs), functions).stop("command")
    assert stopped.is_set()


def test_a_stop_that_one_knob_has_failed_is_not_repeated_to_those_that_obeyed():
    knobs, calls = {"jet_um": KnobConfig((-9, 9)), "x_um": KnobConfig((-9, 9))}, []
    functions = {"jet_um": (float, print, [].pop), "x_um": (float, print, lambda: calls.append(command))}
    plain = PlainKnobs(InstrumentConfig("a:1", "a:1", knobs), functions)
    for command in "halt for a", "halt for a", "a", "b", "move", "b":
        if command == "move":
            plain.move(command, {"x_um": 1.0})
            continue
        with pytest.raises(Refused, match="stops jet_um has failed"):
            plain.stop(command)
    assert calls == ["halt for a", "b", "b"]


def test_a_stop_is_refused_while_somebody_else_moves_a_knob_that_cannot_be_stopped():
    now_s = [0.0]
    knobs = PlainKnobs(INSTRUMENT, {"jet_um": (lambda: min(now_s[-1], 1.0), print)}, lambda: now_s[-1])
    for time_s in 0.5, 1.0:
        now_s.append(time_s)
        knobs.read()
    with pytest.raises(Refused, match="jet_um has no function that stops it"):
        knobs.stop("under way")
    now_s.append(1.5)
    knobs.read()
    knobs.stop("at rest")


def test_a_stop_is_refused_while_a_knob_that_cannot_be_stopped_is_moving():
    arrived = threading.Event()
    knobs = PlainKnobs(INSTRUMENT, {"jet_um": (float, lambda _: arrived.wait())})
    knobs.stop("at rest")
    knobs.move("move", {"jet_um": 5.0})
    with pytest.raises(Refused, match="jet_um has no function that stops it"):
        knobs.stop("under way")
    arrived.set()


@pytest.mark.parametrize("absence", ["of the agent", "of the getter", "none"])
def test_a_stamp_vouches_only_for_time_in_which_the_knob_was_seen_at_rest(absence):
    world, position = World(0), [0.0]
    knobs = PlainKnobs(INSTRUMENT, {"jet_um": (lambda: position[-1], print)}, world.now)

    async def story():
        watching, before = asyncio.create_task(knobs.watch()), knobs.read()
        await asyncio.sleep(2)
        position[:] = {"of the agent": [5.0], "of the getter": [], "none": [0.0]}[absence]
        await asyncio.sleep(0.2 if absence == "of the agent" else 2)
        position[:] = [0.0]
        await asyncio.sleep(2)
        watching.cancel()
        assert (knobs.read().stamps == before.stamps) == (absence == "none")

    world.run(story())


@pytest.mark.system
def test_a_gateway_whose_source_fails_ends_though_its_module_has_a_thread(tmp_path):
    (tmp_path / "mine.py").write_text(
        "import threading\nthreading.Thread(target=threading.Event().wait).start()\nraise OSError('no stream')"
    )
    addresses = free_addresses()
    instrument, nodes = InstrumentConfig(next(addresses)), local_nodes({}, addresses)
    write_cluster(
        Cluster(DetectorConfig("a.geom", 10), instrument, IndexingConfig(), nodes), tmp_path / "cluster.toml"
    )
    command = [sys.executable, "-m", "beamloop", "gateway", "--source", "mine:frames"]
    done = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True, timeout=120, check=False)
    assert (done.returncode, "no stream" in done.stderr) == (1, True)


@pytest.mark.system
def test_the_source_and_knobs_of_the_manual_give_a_right_verdict(tmp_path):
    example, addresses = re.search(r"```python\n(.*?)```", PAGE.read_text(), re.DOTALL)[1], free_addresses()
    assert len(example.splitlines()) <= 20
    (tmp_path / "my_beamline.py").write_text(example)
    shutil.copy(facility.__file__, tmp_path)
    (tmp_path / "a.geom").write_text(tiled_geometry(facility.SHAPE, 0.4, 100.0, 9000).text())
    knobs = {"jet_um": KnobConfig((-50, 50), upset_s=0), "dilution": KnobConfig((1, 20), lag_s=0.1)}
    instrument = InstrumentConfig(next(addresses), next(addresses), knobs)
    nodes = tuple(
        node for node in local_nodes({}, addresses) if node.role not in ("archive", "broker", "worker")
    )
    cluster = Cluster(DetectorConfig("a.geom", facility.RATE_HZ), instrument, IndexingConfig(), nodes)
    write_cluster(cluster, path := tmp_path / "cluster.toml")

    def until(condition):
        while True:
            with suppress(BeamloopError), connect(f"http://{cluster.nodes('api')[0].address}") as client:
                if (result := client.current()).kind == "steady" and condition(result):
                    return result
            time.sleep(0.2)

    def steer(**targets):
        with connect(f"http://{cluster.nodes('api')[0].address}") as client:
            client.steer(**targets)

    def experiment():
        before = until(
            lambda result: result.edge.coverage.included > 10 * facility.RATE_HZ and not result.edge.stale
        )
        assert before.setting == {"jet_um": 0, "dilution": 1}
        steer(jet_um=10)
        after = until(
            lambda result: result.setting["jet_um"] == 10 and result.verdict.hit_rate != "undecided"
        )
        assert after.verdict.hit_rate == "better"
        assert not after.edge.stale
        assert not after.edge.missing
        steer(dilution=4)
        until(lambda result: result.setting == {"jet_um": 10, "dilution": 4})

    async def story():
        async with Supervisor(path) as supervisor:
            supervisor.start_all()
            options = re.search(r"--gateway '(.*)'", PAGE.read_text())[1].split()
            supervisor.start("gateway", [sys.executable, "-m", "beamloop", "gateway", *options, str(path)])
            await asyncio.to_thread(experiment)
            assert not supervisor.crashes

    asyncio.run(story())
