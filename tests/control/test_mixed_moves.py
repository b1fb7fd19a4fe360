"""A move of a gateway's knob and a motor record heeds a stop or a turn by hand that comes between its steps."""

import asyncio

import pytest

from beamloop.control.epics.record import Record
from tests.control.test_unfenced import bench_with_records

BOTH = {"jet_um": 10.0, "x_mm": 5.0}


@pytest.fixture
def bench(monkeypatch):
    """Its records' monitors have shown their targets, and `bench.turn` gives one another."""
    bench, monitors, open_record = bench_with_records(monkeypatch, x_mm="m"), {}, Record.open

    async def open_with_monitor(record, on_motion, on_connection):
        await open_record(record, on_motion, on_connection)
        monitors[on_motion] = on_motion("VAL", 0.0)

    def turn():
        bench.fields |= {"m.VAL": 3.0, "m.LVAL": 3.0, "m.RBV": 3.0}
        for on_motion in monitors:
            on_motion("VAL", 3.0)

    monkeypatch.setattr(Record, "open", open_with_monitor)
    bench.turn = turn
    return bench


@pytest.fixture
def checking(monkeypatch):
    """Set once the agent asks the record whether it is ready, which then takes half a second."""
    asked, check_ready = asyncio.Event(), Record.check_ready

    async def slowly(record):
        asked.set()
        await asyncio.sleep(0.5)
        await check_ready(record)

    monkeypatch.setattr(Record, "check_ready", slowly)
    return asked


@pytest.mark.parametrize("meanwhile", ["stop", "end of its tune", "turn"])
def test_nothing_moves_after_what_came_while_the_record_was_checked(bench, checking, meanwhile):
    async def story():
        await bench.send(id="try-tune-t-begin")
        await bench.send(id="try-tune-t-1", set=BOTH)
        await checking.wait()
        await asyncio.sleep(0.1)
        if meanwhile == "turn":
            bench.turn()
        elif meanwhile == "stop":
            assert (await bench.send(stop=True)).status == "accepted"
        else:
            await bench.send(id="try-tune-t-end")
        await asyncio.sleep(10)
        assert (bench.map.current.kind, bench.map.current.setting["jet_um"]) == ("steady", 0.0)
        assert not bench.instrument.motions
        assert ("m.VAL", 5.0) not in bench.written
        assert (await bench.decision("try-tune-t-1")).state == "failed"

    bench.run(story)


def test_a_turn_while_the_gateway_answers_is_not_overwritten(bench):
    move = bench.instrument.move
    bench.instrument.move = lambda *order: (move(*order), bench.turn())

    async def story():
        epoch = await bench.change(id="move", set=BOTH)
        assert (epoch.setting["x_mm"], bench.written) == (3.0, [])
        assert "x_mm had been moved meanwhile" in (await bench.decision("move")).failure

    bench.run(story)


def test_a_new_agent_does_not_make_the_rest_of_a_move_whose_first_half_was_turned_back(bench):
    async def story():
        agent, move = await bench.active_agent(), bench.instrument.move
        bench.instrument.move = lambda *order: (move(*order), bench.world.kill(agent))
        await bench.send(id="move", set={"jet_um": 0.5, "x_mm": 5.0})
        await bench.until(lambda: bench.instrument.motions)
        bench.instrument.turn("jet_um", 0.0)
        await asyncio.sleep(20)
        assert (bench.written, (await bench.decision("move")).state) == ([], "failed")

    bench.run(story)
