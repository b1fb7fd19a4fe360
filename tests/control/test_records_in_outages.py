"""Motor records, when the store or the edge nodes fail between a command's decision and its writes."""

import asyncio

import pytest

from beamloop.control.agent.devices import Devices
from beamloop.control.epics.record import Record
from tests.control.test_unfenced import bench_with_records

BY_HAND = {
    "turn back": {"m.VAL": 0.0, "m.LVAL": 0.0, "m.RBV": 0.0},
    "SET": {"n.SET": 1},
    "SPMG": {"n.SPMG": 0},
}


@pytest.fixture
def bench(monkeypatch):
    return bench_with_records(monkeypatch, x_mm="m", y_mm="n")


def before_first(monkeypatch, owner, method, fault):
    original = getattr(owner, method)

    async def once(*arguments):
        monkeypatch.setattr(owner, method, original)
        fault()
        await asyncio.sleep(0)
        return await original(*arguments)

    monkeypatch.setattr(owner, method, once)


async def set_running(bench, command_id):
    bench.written.clear()
    assert (await bench.send(id=command_id, set={"x_mm": 5.0})).status == "accepted"
    await bench.until(lambda: bench.written)
    bench.fields |= {"m.DMOV": 0, "m.RBV": 1.0}
    await asyncio.sleep(2)
    bench.written.clear()


@pytest.mark.parametrize("away", [["store0"], ["edge0", "edge1"]], ids=" ".join)
def test_an_accepted_stop_halts_a_record_though_nothing_more_can_be_committed(bench, monkeypatch, away):
    async def story():
        await set_running(bench, "move")
        before_first(monkeypatch, Devices, "stop_records", lambda: [*map(bench.world.pause, away)])
        assert (await bench.send(stop=True)).status == "accepted"
        await asyncio.sleep(0.5)
        assert bench.written == [("m.STOP", 1)]
        bench.fields["n.DMOV"] = 0  # By hand.
        await asyncio.sleep(5)
        assert bench.written == [("m.STOP", 1)]

    bench.run(story)


def test_the_end_of_a_tune_halts_its_record_without_the_edge_nodes(bench):
    async def story():
        await bench.send(id="try-tune-t-begin")
        await set_running(bench, "try-tune-t-1")
        for name in "edge0", "edge1":
            bench.world.kill(name)
        await asyncio.sleep(3)
        await bench.send(id="try-tune-t-end")
        assert bench.written == [("m.STOP", 1)]

    bench.run(story)


def test_an_agent_that_was_paused_over_a_stop_leaves_its_successors_move_alone(bench, monkeypatch):
    async def story():
        first = await bench.active_agent()
        await set_running(bench, "move")
        before_first(monkeypatch, Devices, "stop_records", lambda: bench.world.pause(first))
        await bench.send(stop=True)
        await bench.until(lambda: bench.written)
        bench.fields |= {"m.DMOV": 1, "m.VAL": 1.0, "m.LVAL": 1.0}
        await bench.settled(0)
        await set_running(bench, "again")
        bench.world.pause("store0")
        bench.world.resume(first)
        await asyncio.sleep(3)
        assert not bench.written

    bench.run(story)


@pytest.mark.parametrize(
    ("meanwhile", "y_mm"),
    [("nothing", 5), ("cancel", 5), *((it, 0) for it in ("stop", "time limit", "turn", *BY_HAND))],
)
def test_a_move_of_two_records_waits_for_the_store_between_them(bench, monkeypatch, meanwhile, y_mm):
    away = ["edge0", "edge1"] if meanwhile == "cancel" else ["store0"]

    async def story():
        await bench.send(id="try-t-begin")
        before_first(monkeypatch, Record, "confirm_target", lambda: [*map(bench.world.pause, away)])
        await bench.send(id="try-t-1", set={"x_mm": 5.0, "y_mm": 5.0})
        await asyncio.sleep(0.4)
        bench.fields |= BY_HAND.get(meanwhile, {})
        if meanwhile == "turn":
            bench.instrument.turn("jet_um", 3.0)
        await asyncio.sleep(25 if meanwhile == "time limit" else 3)
        if meanwhile == "stop":
            await bench.send(stop=True)
        if meanwhile == "cancel":  # The trial can go back only from its turn's target.
            await bench.send(id="try-t-0", withdraw=True)
        for name in away:
            bench.world.resume(name)
        setting = (await bench.settled(0)).setting
        assert (setting["x_mm"], setting["y_mm"]) == (0 if meanwhile == "turn back" else 5, y_mm)
        assert (await bench.decision("try-t-1")).state == ("settled" if y_mm else "failed")

    bench.run(story)


@pytest.mark.parametrize("hangs_s", [2, 10, 30])
def test_the_waiting_half_of_a_move_heeds_a_gateways_knob_that_was_turned_back(bench, hangs_s):
    move = bench.instrument.move
    bench.instrument.move = lambda *order: (move(*order), bench.world.pause("store0"))

    async def story():
        await bench.send(set={"jet_um": 10.0, "x_mm": 5.0})
        await asyncio.sleep(1)
        bench.instrument.turn("jet_um", 0.0)
        await asyncio.sleep(hangs_s)
        bench.world.resume("store0")
        await asyncio.sleep(3)
        assert not bench.written

    bench.run(story)
