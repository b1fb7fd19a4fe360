"""An agent that has lost a path hands over to one that has it, and to no other."""

import asyncio

import pytest

from beamloop.control.agent.devices import Devices
from beamloop.control.agent.paths import Paths
from beamloop.control.epics.channels import DELIVER_WITHIN_S
from beamloop.control.lease import holder_in
from beamloop.errors import Unreachable
from beamloop.net.calls import Caller, Router
from beamloop.net.health import Health, HealthRequest
from tests.control.bench import Bench
from tests.control.test_unfenced import bench_with_records

EDGES = ["edge0", "edge1", "edge2"]
EITHER_PATH = pytest.mark.parametrize("peers", [["instrument"], EDGES[:2]], ids=["instrument", "edge nodes"])


async def term(bench):
    return holder_in(await bench.store.get("lease/agent")).term


async def agents(bench):
    """Their names, the active one's first."""
    active = await bench.active_agent()
    return sorted((node.name for node in bench.cluster.nodes("agent")), key=lambda name: name != active)


def age_s(bench):
    return bench.world.now() - bench.times(bench.map.current)[1]


async def alarms(bench, name):
    caller = Caller(bench.world.host("client"), f"{name}:1")
    return (await caller.call(HealthRequest(), Health, timeout_s=1)).alarms


@EITHER_PATH
@pytest.mark.parametrize("count", [2, 3])
def test_the_only_agent_with_a_path_counts_and_steers_within_three_seconds(peers, count):
    bench = Bench(agents=count)

    async def story():
        await asyncio.sleep(1)
        for target in (1.0, 2.0):
            (*blind, sighted), before = await agents(bench), await term(bench)
            cuts = bench.world.partition(blind, peers)
            await asyncio.sleep(2.5)
            assert age_s(bench) < 0.2
            async with asyncio.timeout(0.5):
                await bench.change(set={"jet_um": target})
            await asyncio.sleep(3)
            assert (await bench.active_agent(), await term(bench)) == (sighted, before + 1)
            assert "cannot reach" in "".join(await alarms(bench, blind[0]))
            bench.world.heal(cuts)
            await asyncio.sleep(1)
            assert await alarms(bench, blind[0]) == ()
        assert [epoch.cause for epoch in bench.map.epochs[-4:]] == ["c1", "c1", "c2", "c2"]

    bench.run(story)


@EITHER_PATH
@pytest.mark.parametrize("cut_after_s", [0.0, 0.01, 0.03, 0.1])
def test_a_move_that_the_cut_catches_is_made_once(peers, cut_after_s):
    bench = Bench()

    async def story():
        active, command = await bench.active_agent(), bench.command(id="move", set={"jet_um": 5.0})
        asyncio.get_running_loop().call_later(cut_after_s, bench.world.partition, [active], peers)
        while (await bench.steering.submit(command)).status == "unknown":
            pass
        await asyncio.sleep(3)
        assert bench.instrument.actuations == [("move", {"jet_um": 5.0})]
        assert (await bench.decision("move")).state == "settled"

    bench.run(story)


@EITHER_PATH
def test_nobody_hands_over_when_all_lose_a_path_and_regain_it(peers):
    bench = Bench()

    async def story():
        before = await term(bench)
        for blind_s in (0.6, 1.3, 2.15, 3.0, 7.4):
            cuts = bench.world.partition(await agents(bench), peers)
            await asyncio.sleep(blind_s)
            bench.world.heal(cuts)
            await asyncio.sleep(2)
        assert await term(bench) == before

    bench.run(story)


@pytest.mark.parametrize(
    ("active_loses", "standby_loses"),
    [(["instrument"], ["store0"]), (["instrument"], EDGES), (["edge0"], [])],
)
def test_nobody_hands_over_to_a_standby_that_would_do_no_better(active_loses, standby_loses):
    bench = Bench()

    async def story():
        (active, standby), before = await agents(bench), await term(bench)
        bench.world.partition([active], active_loses)
        bench.world.partition([standby], standby_loses)
        await asyncio.sleep(8)
        assert await term(bench) == before

    bench.run(story)


def test_the_lease_stays_while_the_gateway_answers_every_agent_too_late_half_of_the_time(monkeypatch):
    bench, is_slow = Bench(), asyncio.Event()

    class SlowRouter(Router):
        async def _answer(self, packet, connection):
            await asyncio.sleep(bench.world.random.uniform(0.4, 0.6) if is_slow.is_set() else 0)
            await super()._answer(packet, connection)

    monkeypatch.setattr("tests.control.bench.Router", SlowRouter)

    async def story():
        before = await term(bench)
        is_slow.set()
        await asyncio.sleep(60)
        is_slow.clear()
        await asyncio.sleep(3)
        assert await term(bench) == before

    bench.run(story)


def test_no_successor_acts_while_a_target_may_be_on_its_way_to_a_motor_record(monkeypatch):
    """Its stop would take another connection, and could arrive first."""
    bench, lossy = bench_with_records(monkeypatch, x_mm="m"), []

    async def probe_pv(devices, _):
        if devices._host.name in lossy:
            raise Unreachable("The probe was lost.")

    monkeypatch.setattr(Devices, "probe_pv", probe_pv)

    async def story():
        await asyncio.sleep(2)
        before, bench.held = await term(bench), []
        lossy.append(await bench.active_agent())
        await asyncio.sleep(0.7)
        assert (await bench.steering.submit(bench.command(set={"x_mm": 1.0}))).status == "accepted"
        while not bench.held:
            await asyncio.sleep(0.01)
        await asyncio.sleep(DELIVER_WITHIN_S)
        assert await term(bench) == before
        await asyncio.sleep(1)
        assert await term(bench) == before + 1

    bench.run(story)


def test_the_lease_never_goes_to_an_agent_that_could_stop_fewer_motors(monkeypatch):
    """The active agent has lost the counter, and the standby an IOC. Stop matters more than counts."""
    bench, standbys = bench_with_records(monkeypatch, x_mm="m"), []
    start = Paths.__init__

    async def probe_pv(devices, _):
        if devices._host.name in standbys:
            raise Unreachable("No route.")

    def start_with_a_counter_for_standbys(paths, host, *arguments):
        async def probe_counter():
            if standbys and host.name not in standbys:
                raise Unreachable("No route.")

        start(paths, host, *arguments)
        assert "the frame counter" in paths._probes
        paths._probes["the frame counter"] = probe_counter

    monkeypatch.setattr(Devices, "probe_pv", probe_pv)
    monkeypatch.setattr(Paths, "__init__", start_with_a_counter_for_standbys)

    async def story():
        await asyncio.sleep(3)
        before = await term(bench)
        standbys.append((await agents(bench))[1])
        await asyncio.sleep(8)
        assert await term(bench) == before

    bench.run(story)


@pytest.mark.parametrize(("active", "standby", "handovers"), [("a", "bc", 0), ("bc", "a", 1)])
def test_of_two_agents_that_lack_motor_records_the_one_that_lacks_fewer_is_active(
    monkeypatch, active, standby, handovers
):
    bench, lacked = bench_with_records(monkeypatch, x_mm="a", y_mm="b", z_mm="c"), {}

    async def probe_pv(devices, name):
        if name[0] in lacked.get(devices._host.name, ""):
            raise Unreachable("No route.")

    monkeypatch.setattr(Devices, "probe_pv", probe_pv)

    async def story():
        await asyncio.sleep(3)
        before = await term(bench)
        lacked.update(zip(await agents(bench), (active, standby), strict=True))
        await asyncio.sleep(8)
        assert await term(bench) == before + handovers

    bench.run(story)


@EITHER_PATH
def test_agents_that_cannot_reach_each_other_compare_their_paths_through_the_store(peers):
    bench = Bench()

    async def story():
        await asyncio.sleep(2)
        (active, standby), before = await agents(bench), await term(bench)
        bench.world.partition([active], [standby])
        for blind_s in (1.3, 2.15, 7.4):
            cuts = bench.world.partition([active, standby], peers)
            await asyncio.sleep(blind_s)
            bench.world.heal(cuts)
            await asyncio.sleep(4)
        assert await term(bench) == before
        bench.world.partition([active], peers)
        await asyncio.sleep(3)
        assert await bench.active_agent() == standby and age_s(bench) < 0.2
        await asyncio.sleep(10)
        assert await term(bench) == before + 1

    bench.run(story)
