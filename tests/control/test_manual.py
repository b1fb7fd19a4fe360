"""Knobs that a person sets and confirms."""

import asyncio

import msgspec
import pytest
from msgspec.structs import replace

from beamloop.config.instrument import InstrumentConfig, KnobConfig, StoreConfig
from beamloop.science.cell import Cell
from tests.control.bench import Bench
from tests.control.test_steering import CELL

NOZZLE = {"nozzle_um": KnobConfig((10.0, 200.0), lag_s=1.0, manual=True, start=50.0)}


def test_the_transition_lasts_until_the_person_confirms_and_the_lag_has_passed():
    bench = Bench(more_knobs=NOZZLE, move_timeout_s=2.0)

    async def story():
        assert bench.map.current.setting["nozzle_um"] == 50
        assert "Nothing is waiting" in (await bench.send(confirm=True)).reason
        assert "of their own" in (await bench.send(set={"nozzle_um": 75.0, "jet_um": 1.0})).reason
        before = bench.map.current.number
        await bench.send(id="ask", step={"nozzle_um": 25.0})
        bench.world.kill(await bench.active_agent())
        await asyncio.sleep(5)
        assert bench.map.current.warnings == ("manual: Set nozzle_um to 75, then confirm.",)
        assert "is outdated" in (await bench.send(epoch=before, confirm=True)).reason
        confirmed_at = bench.world.now()
        epoch = await bench.change(confirm=True)
        assert (epoch.setting["nozzle_um"], epoch.warnings) == (75, ())
        assert 1.0 <= bench.times(epoch)[0] - confirmed_at < 1.1
        assert (await bench.decision("ask")).state == "settled"
        assert bench.instrument.actuations == []

    bench.run(story)


def test_stop_withdraws_the_request():
    bench = Bench(more_knobs=NOZZLE)

    async def story():
        await bench.send(set={"nozzle_um": 75.0})
        await asyncio.sleep(0.1)
        assert (await bench.change(stop=True)).setting["nozzle_um"] == 50

    bench.run(story)


def test_a_sample_that_a_person_mounts_brings_its_cell():
    bench = Bench(more_knobs={"sample": KnobConfig(lag_s=0.0, manual=True, start="lysozyme")})
    bench.check = lambda: None  # The instrument knows nothing of this sample.

    async def story():
        await bench.send(set={"sample": "thaumatin"}, cell=CELL)
        await asyncio.sleep(0.1)
        epoch = await bench.change(confirm=True)
        assert (epoch.setting["sample"], epoch.cell) == ("thaumatin", CELL)

    bench.run(story)


@pytest.mark.parametrize(
    ("knob", "complaint"),
    [
        ("a = { limits = [2, 1], manual = true, start = 1 }", "lowest, highest"),
        ("a = { limits = [1, 2] }", "nothing moves the knob a"),
        ("a = { limits = [1, 2], manual = true }", "needs `start`"),
        ("a = { limits = [1, 2], manual = true, start = 'x' }", "is a number"),
        ("a = { limits = [1, 2], pv = 'M1.VAL' }", "without a field"),
        ("a = { pv = 'M1' }", "needs `limits`"),
        ("a = { limits = [1, 2], pv = 'M1' }", "needs `readback_lag_s`"),
        ("a = { limits = [1, 2], ioc = '10.0.0.7' }", "needs `pv`"),
        ("a = { limits = [1, 2], pv = 'M1', ioc = 'ioc7' }", "IPv4 address"),
        ("a = { limits = [1, 2], pv = 'M1', ioc = '10.0.0.7:0' }", "IPv4 address"),
        ("mask = { manual = true, start = 'x' }", "another name"),
    ],
)
def test_a_knob_that_cannot_work_is_refused_with_the_reason(knob, complaint):
    with pytest.raises(msgspec.ValidationError, match=complaint):
        msgspec.toml.decode(f"counter = 'host:1'\n[knobs]\n{knob}", type=InstrumentConfig)


def test_an_etcd_on_another_machine_must_use_tls():
    with pytest.raises(ValueError, match="must be an https"):
        StoreConfig("etcd", ("http://etcd.example:2379",))


def test_an_edited_cell_file_opens_an_epoch_and_leaves_earlier_ones_their_cell(tmp_path):
    bench = Bench(agents=1)
    bench.cluster = replace(bench.cluster, folder=str(tmp_path))
    first, second = Cell(79, 79, 38).text(), Cell(78, 78, 37).text()
    (tmp_path / "c").write_text(first)

    async def restart_with(text):
        (tmp_path / "c").write_text(text)
        bench.world.kill("agent0")
        bench.world.start("agent0")
        await asyncio.sleep(1)
        return [epoch.cell for epoch in bench.map.epochs if epoch.kind == "steady"]

    async def story():
        assert await restart_with(first) == [first]
        assert await restart_with(second) == [first, second]
        await bench.change(set={"sample": "thaumatin"}, cell=CELL)
        assert await restart_with(first) == [first, second, CELL]

    bench.run(story)


@pytest.mark.parametrize("takeover", [False, True])
def test_the_request_has_settled_only_once_the_lag_has_passed(takeover):
    bench = Bench(more_knobs=NOZZLE)

    async def story():
        await bench.send(id="ask", set={"nozzle_um": 75.0})
        await asyncio.sleep(0.1)
        await bench.send(confirm=True)
        await asyncio.sleep(0.5)
        assert (await bench.decision("ask")).state == "started"
        if takeover:
            bench.world.kill(await bench.active_agent())
        await bench.settled(0)
        assert (await bench.decision("ask")).state == "settled"

    bench.run(story)


def test_a_stop_after_the_confirmation_says_that_it_came_too_late():
    bench = Bench(more_knobs=NOZZLE)

    async def story():
        for name, fields in {"ask": {"set": {"nozzle_um": 75.0}}, "done": {"confirm": True}}.items():
            await bench.send(id=name, **fields)
            await asyncio.sleep(0.1)
        for name in "stop", "again":
            await bench.send(id=name, stop=True)
            await asyncio.sleep(0.1)
            assert (await bench.decision(name)).too_late
        assert (await bench.settled(0)).setting["nozzle_um"] == 75
        assert [(await bench.decision(name)).state for name in ("ask", "done")] == ["settled"] * 2

    bench.run(story)
