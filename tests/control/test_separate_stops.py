"""A stop that names a move in `only` halts that move's knobs, and never any other."""

import asyncio

import pytest

from tests.control.bench import Instrument
from tests.control.test_unfenced import bench_with_records


@pytest.fixture
def bench(monkeypatch):
    return bench_with_records(monkeypatch, x_mm="m", y_mm="n")


async def move_beside_a_turn_by_hand(bench, **targets):
    """Returns the number of the epoch before. The gateway's knobs take 10 s."""
    before, bench.instrument.move_s = bench.map.current.number, 10.0
    await bench.send(id="move", set=targets)
    await bench.until(lambda: bench.instrument.actuations or bench.written)
    bench.instrument.turn("dilution", 30.0)
    await asyncio.sleep(1)
    return before


async def send_stop(bench, name, only):
    """Send a stop at once. If its epoch is outdated, send another against the newest, as clients do."""
    reply = await bench.send(id=name, stop=True, only=only)
    if reply.code == "wrong_epoch":
        reply = await bench.send(stop=True, only=only, epoch=reply.epoch)
    assert reply.code != "wrong_epoch"
    return reply


@pytest.mark.parametrize("failover", [False, True])
def test_the_stop_of_a_gateways_knob_leaves_its_other_knobs_and_the_records(bench, failover):
    async def story():
        before = await move_beside_a_turn_by_hand(bench, jet_um=100.0)
        if failover:
            bench.world.partition(["agent0", "agent1"], ["instrument"])
        assert (await bench.send(id="stop", stop=True, only="move")).status == "accepted"
        if failover:
            bench.world.kill(await bench.active_agent())
            bench.world.heal()
        setting = (await bench.settled(before)).setting
        assert setting["jet_um"] < 90 and setting["dilution"] == 30 and bench.written == []
        assert (await bench.decision("stop")).state == "settled"

    bench.run(story)


def test_the_stop_of_a_record_leaves_the_other_records_and_the_gateway(bench, monkeypatch):
    monkeypatch.delattr(Instrument, "stop_knobs")

    async def story():
        before = await move_beside_a_turn_by_hand(bench, x_mm=1.0)
        assert (await bench.send(stop=True, only="move")).status == "accepted"
        assert (await bench.settled(before)).setting["dilution"] == 30
        assert (bench.written, bench.instrument.actuations) == ([("m.VAL", 1.0), ("m.STOP", 1)], [])

    bench.run(story)


@pytest.mark.parametrize(
    ("only", "code"), [("move", "no_separate_stop"), ("an earlier move", "nothing_moves")]
)
def test_a_stop_that_would_halt_more_than_its_move_is_rejected(bench, monkeypatch, only, code):
    monkeypatch.delattr(Instrument, "stop_knobs")

    async def story():
        before = await move_beside_a_turn_by_hand(bench, jet_um=100.0)
        assert (await bench.send(stop=True, only=only)).code == code
        setting = (await bench.settled(before)).setting
        assert (setting["jet_um"], setting["dilution"]) == (100, 30)

    bench.run(story)


@pytest.mark.parametrize("onlys", [("move", None), (None, "move"), (None, "first")])
def test_a_stop_of_one_move_never_narrows_a_stop_of_everything(bench, onlys):
    async def story():
        before = await move_beside_a_turn_by_hand(bench, jet_um=100.0)
        bench.world.partition(["agent0", "agent1"], ["instrument"])
        for name, only in zip(("first", "second"), onlys, strict=True):
            await send_stop(bench, name, only)
        bench.world.heal()
        setting = (await bench.settled(before)).setting
        assert setting["jet_um"] < 90 and setting["dilution"] < 29

    bench.run(story)


def test_only_goes_with_no_other_command(bench):
    async def story():
        assert (await bench.send(set={"jet_um": 1.0}, only="move")).code == "invalid"

    bench.run(story)


def test_a_stop_that_names_a_stop_of_one_move_does_not_widen_it(bench):
    async def story():
        before = await move_beside_a_turn_by_hand(bench, jet_um=100.0)
        bench.world.partition(["agent0", "agent1"], ["instrument"])
        await bench.send(id="first", stop=True, only="move")
        assert (await send_stop(bench, "second", "first")).code == "nothing_moves"
        bench.world.heal()
        assert (await bench.settled(before)).setting["dilution"] == 30

    bench.run(story)
