"""Faults on a client and on one direction of the link, and a setting that a fault holds up."""

import asyncio
from collections import Counter
from random import Random
from types import SimpleNamespace

import pytest

from beamloop.errors import InputError
from beamloop.sim.checks.outcomes import check_outcomes
from beamloop.sim.drill.faults import Faults
from beamloop.sim.launch.harm import Harm
from beamloop.sim.link import Link
from beamloop.sim.record import Moved
from beamloop.sim.scenario import parse_scenario
from beamloop.sim.virtual import World
from tests.sim.test_harm import rig  # noqa: F401


@pytest.mark.parametrize(
    ("fields", "cut", "carried_out"),
    [
        ("kind = 'clock', offset_s = 3600", [], True),
        ("kind = 'pause'", ["in", "out"], True),
        ("kind = 'rollback', age_s = 0", ["in", "out"], True),
        ("kind = 'partition', one_way = 'inbound'", ["in"], True),
        ("kind = 'disk_slow'", [], False),
    ],
)
def test_a_client_is_cut_off_only_by_a_fault_that_would_do_that(rig, fields, cut, carried_out):  # noqa: F811
    world, written = World(), []
    cue = SimpleNamespace(
        scenario=parse_scenario(f"fault = [{{ target = 'client:a', for_s = 2, {fields} }}]"),
        at=asyncio.sleep,
        now_s=world.now,
        cuts=Counter(),
        journal=SimpleNamespace(write=lambda _, line: written.append(line)),
    )

    async def story():
        running = asyncio.create_task(Faults(cue, rig, None, str).run())
        await asyncio.sleep(1)
        assert list(+cue.cuts) == [("a", way) for way in cut]
        await running

    world.run(story())
    assert not +cue.cuts and len(written) == carried_out


@pytest.mark.parametrize(
    ("at_s", "settled_t", "status"), [(2, 5, "passed"), (2, 7, "failed"), (5.9, 7, "passed")]
)
def test_a_setting_that_is_held_up_until_the_beam_time_is_over_was_not_carried_out(at_s, settled_t, status):
    scenario = parse_scenario(f"duration_s = 6\nsetting = [{{ at_s = {at_s}, knob = 'jet_um', value = 1 }}]")
    [check] = check_outcomes(scenario, [], [Moved(settled_t - 0.3, settled_t, 1, "S1", {})])
    assert check.status == status


def test_each_direction_of_the_link_is_lost_for_its_own_time(rig):  # noqa: F811
    world, harm, arrived = World(), Harm(rig, Random(0)), {}
    faults = parse_scenario(
        "fault = [{ target = 'link', kind = 'partition', one_way = 'remote_to_edge', for_s = 3 },"
        "{ target = 'link', kind = 'partition', one_way = 'edge_to_remote', for_s = 1 }]"
    ).fault

    async def story():
        link = Link(lambda: rig.link)
        harming = asyncio.gather(*(harm.inflict(fault, "link") for fault in faults))
        running = asyncio.create_task(link.run({}, {}))
        await asyncio.sleep(0.1)
        await link.outward.enter(100, lambda t: arrived.update(at_centre=t))
        await link.inward.enter(100, lambda t: arrived.update(at_hutch=t))
        await harming
        await asyncio.sleep(1)
        running.cancel()

    world.run(story())
    assert arrived == pytest.approx({"at_centre": 1, "at_hutch": 3}, abs=0.1)


@pytest.mark.parametrize(("target", "way"), [("link", "inbound"), ("edge:0", "remote_to_edge")])
def test_a_direction_that_the_target_does_not_have_is_refused(target, way):
    with pytest.raises(InputError, match="one_way"):
        parse_scenario(f"fault = [{{ target = '{target}', kind = 'partition', one_way = '{way}' }}]")
