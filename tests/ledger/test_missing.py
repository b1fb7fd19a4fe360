"""A frame is called missing only if no edge node has saved it, and a fixed denominator stays fixed."""

import asyncio

import numpy as np
import pytest
from msgspec.structs import replace

from beamloop.config.members import Member, MemberList, Stage
from beamloop.control.epoch_map import map_writes
from beamloop.model.epochs import Epoch
from tests.ledger import hutch as hutch_module
from tests.ledger.hutch import Hutch, frame_records


@pytest.mark.parametrize(("edges", "unheard"), [(4, ["edge0", "edge1"]), (3, ["edge0"]), (3, ["edge1"])])
def test_a_ledger_that_does_not_hear_a_holder_calls_no_saved_frame_missing(edges, unheard):
    hutch = Hutch(edges=edges, ledgers=1)

    async def story():
        hutch.world.partition(["ledger0"], unheard)
        await asyncio.sleep(3)
        hutch.change()
        for _ in range(60):
            await asyncio.sleep(0.1)
            assert not any(it.edge.missing for it in hutch.seen.results.values())
        hutch.world.heal()
        await hutch.finish()

    hutch.run(story)


def test_saved_frames_that_the_map_reaches_late_are_not_called_missing_while_they_wait_their_turn(
    monkeypatch,
):
    """As after an outage of the agent, whose successor first reads the counter and then charts many epochs."""
    hutch, held = Hutch(ledgers=1), []

    def while_held(epochs, mark):
        return map_writes(held[0], replace(mark, frame=held[1])) if held else map_writes(epochs, mark)

    monkeypatch.setattr(hutch_module, "map_writes", while_held)

    async def story():
        await asyncio.sleep(1)
        held.extend([[*hutch.epochs], hutch.captured])
        for _ in range(40):
            await asyncio.sleep(0.15)
            hutch.change()
        held.clear()
        for _ in range(300):
            await asyncio.sleep(0.01)
            assert not any(it.edge.missing for it in hutch.seen.results.values())
        await hutch.finish()

    hutch.run(story)


def test_a_node_that_stays_dead_does_not_keep_an_epoch_with_absent_frames_from_being_final():
    hutch = Hutch()

    async def story():
        hutch.unsent = lambda frames: frames % 100 == 0
        await asyncio.sleep(1)
        hutch.world.kill("edge0")
        await asyncio.sleep(1)
        await hutch.finish()

    hutch.run(story)


def test_a_stray_frame_does_not_lengthen_the_last_transition_of_a_run_whose_end_was_seen():
    hutch = Hutch()

    async def story():
        hutch.change("transition")
        await asyncio.sleep(1.5)
        hutch.beam_on = False
        last = hutch.epochs[1] = replace(hutch.epochs[1], end_frame=hutch.captured)
        hutch.epochs.append(Epoch(2, "steady", 2, 0, None, {}))
        await hutch.until(lambda: 1 in hutch.seen.results and hutch.seen.results[1].state == "final")
        await hutch.log.save(frame_records(np.array([last.end_frame + 5000])))
        await asyncio.sleep(1)
        result = hutch.seen.results[1]
        assert (result.end_frame, result.edge.coverage.fraction) == (last.end_frame, 1)

    hutch.run(story)


def in_two_racks():
    hutch = Hutch(edges=4)
    nodes = (
        replace(it, rack=str(int(it.name[-1]) // 2)) if it.role == "edge" else it for it in hutch.cluster.node
    )
    hutch.cluster = replace(hutch.cluster, node=tuple(nodes))
    return hutch


def test_an_epoch_with_absent_frames_is_final_once_a_dead_rack_is_retired():
    hutch = in_two_racks()

    async def story():
        hutch.unsent = lambda frames: frames % 100 == 0
        await asyncio.sleep(1)
        hutch.world.power_loss("edge2"), hutch.world.power_loss("edge3")
        hutch.change()
        await asyncio.sleep(15)
        assert hutch.seen.results[0].state == "closed"
        retired = MemberList().merged(Member(it, Stage.RETIRED) for it in hutch.cluster.nodes("edge")[2:])
        for name in ("ledger0", "ledger1", "edge0", "edge1", "hutch"):
            hutch.world.host(name).membership.members.learn(retired)
        await hutch.finish()

    hutch.run(story)


def test_a_ledger_that_does_not_hear_a_rack_calls_no_saved_frame_missing():
    hutch = in_two_racks()

    async def story():
        hutch.world.partition(["ledger0", "ledger1"], ["edge2", "edge3"])
        await asyncio.sleep(3)
        hutch.change()
        for _ in range(200):
            await asyncio.sleep(0.1)
            assert not any(it.edge.missing for it in hutch.seen.results.values())
        hutch.world.heal()
        await hutch.finish()

    hutch.run(story)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="A made-up frame without a rival looks real.")
def test_a_frame_that_was_saved_before_it_was_taken_does_not_stand_in_for_a_lost_one():
    hutch = Hutch()

    async def story():
        made_up = hutch.captured + np.arange(800, 810)
        hutch.unsent = lambda frames: np.isin(frames, made_up)
        await hutch.log.save(frame_records(made_up))
        await asyncio.sleep(3)
        await hutch.finish()

    hutch.run(story)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="A lost frame raises only the denominator.")
def test_included_over_captured_never_falls_in_an_open_epoch():
    hutch = Hutch()

    async def story():
        before = hutch.seen.current.edge.coverage
        hutch.unsent = lambda frames: frames % 2 == 0
        await asyncio.sleep(2)
        after = hutch.seen.current.edge.coverage
        assert after.included / after.captured >= before.included / before.captured

    hutch.run(story)
