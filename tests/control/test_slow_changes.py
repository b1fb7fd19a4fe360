"""Settled frames stay out of transitions while a change is slow to come."""

import asyncio

import pytest

from beamloop.control.agent.devices import Devices
from tests.control.bench import RATE_HZ, Bench
from tests.control.test_reduction import Hutch, slow_down_loading


def in_transitions_s(bench, since):
    ended = [it for it in bench.map.epochs[since:] if it.kind == "transition"]
    return sum(it.end_frame - it.first_frame for it in ended) / RATE_HZ


@pytest.mark.xfail(
    strict=True, reason="The next steady epoch after a command must be the one with its setting."
)
@pytest.mark.parametrize("gap_s", [0.0, 0.2])
def test_a_new_series_does_not_send_a_whole_load_to_a_transition(tmp_path, monkeypatch, gap_s):
    hutch = Hutch(tmp_path)

    async def story():
        before = hutch.map.current.number
        slow_down_loading(monkeypatch, 3.0)
        await hutch.send(id="load", set={"min_peaks": 15.0})
        await asyncio.sleep(0.5)
        hutch.instrument.restart(gap_s)
        await asyncio.sleep(4)
        assert ((await hutch.decision("load")).state, hutch.map.current.setting["min_peaks"]) == (
            "settled",
            15,
        )
        assert in_transitions_s(hutch, before) < 0.3

    hutch.run(story)


def test_a_rejected_stop_does_not_send_a_whole_load_to_a_transition(tmp_path, monkeypatch):
    hutch = Hutch(tmp_path)

    async def story():
        before = hutch.map.current.number
        slow_down_loading(monkeypatch, 3.0)
        await hutch.send(set={"min_peaks": 15.0})
        await asyncio.sleep(0.5)
        reply = await hutch.send(stop=True)
        assert (reply.status, reply.code, reply.epoch) == ("rejected", "wrong_epoch", before + 1)
        assert (await hutch.settled(before)).setting["min_peaks"] == 15
        assert in_transitions_s(hutch, before) < 0.15

    hutch.run(story)


def test_a_stop_that_is_sent_again_against_the_shown_epoch_withdraws_a_load(tmp_path, monkeypatch):
    hutch = Hutch(tmp_path)

    async def story():
        before = hutch.map.current.number
        slow_down_loading(monkeypatch, 3.0)
        await hutch.send(set={"min_peaks": 15.0})
        statuses = []
        for _ in range(3):
            await asyncio.sleep(0.3)
            statuses.append((await hutch.send(stop=True)).status)
        assert statuses == ["rejected", "rejected", "accepted"]
        assert "min_peaks" not in (await hutch.settled(before)).setting

    hutch.run(story)


def settled_s_in_a_move(monkeypatch, answer_s, seed):
    """How much longer than the motion its transition is, with a gateway that takes so long to answer."""
    bench, read, found = Bench(seed), Devices._read_gateway, []

    async def slowly(devices, gateway, term):
        call = gateway.call

        async def late(*arguments, **keywords):
            await asyncio.sleep(answer_s)
            return await call(*arguments, **keywords)

        with monkeypatch.context() as patch:
            patch.setattr(gateway, "call", late)
            return await read(devices, gateway, term)

    async def story():
        before = bench.map.current.number
        with monkeypatch.context() as patch:
            patch.setattr(Devices, "_read_gateway", slowly)
            await asyncio.sleep(1)
            await bench.change(set={"jet_um": 5.0})
        found.append(in_transitions_s(bench, before) - bench.instrument.move_s)

    bench.run(story)
    return found[0]


TOO_SLOW = pytest.mark.xfail(strict=True, reason="A reading and the order each take as long as an answer.")


@pytest.mark.parametrize(
    "answer_s", [0.02, pytest.param(0.06, marks=TOO_SLOW), pytest.param(0.1, marks=TOO_SLOW)]
)
def test_a_gateway_that_answers_slowly_costs_no_settled_frames(monkeypatch, answer_s):
    assert max(settled_s_in_a_move(monkeypatch, answer_s, seed) for seed in range(8)) < 0.15


def test_a_gateway_that_answers_within_70_ms_does_not_cost_the_longest_lag(monkeypatch):
    assert max(settled_s_in_a_move(monkeypatch, 0.06, seed) for seed in range(8)) < 0.3


@pytest.mark.parametrize("own_stamps", [False, True])
def test_a_nudge_at_the_very_start_of_a_move_has_its_lag(own_stamps):
    bench = Bench()
    bench.instrument.own_stamps = own_stamps
    move = bench.instrument.move

    def move_and_nudge(command, targets):
        move(command, targets)
        bench.instrument.turn("sample", "lysozyme")

    async def story():
        bench.instrument.move = move_and_nudge
        await bench.change(set={"jet_um": 5.0})
        await asyncio.sleep(1)

    bench.run(story)
