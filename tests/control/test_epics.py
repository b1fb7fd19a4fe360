"""A real agent and store against caproto's IOC in a process of its own. Everything stays on loopback."""

import asyncio
import signal
import subprocess
import sys
import time
from contextlib import closing, suppress
from pathlib import Path

import caproto
import pytest
import uvloop
from msgspec.structs import replace

from beamloop.config.cluster import Node
from beamloop.config.instrument import InstrumentConfig, KnobConfig
from beamloop.control import agent_node
from beamloop.control.agent.devices import Devices
from beamloop.control.agent.state import Order
from beamloop.control.epics.channels import Channels
from beamloop.control.epics.motors import EpicsMotors
from beamloop.control.epoch_map import EpochMap
from beamloop.control.instrument import KnobReading, Series, serve_counter, serve_knobs
from beamloop.control.steering import Steering
from beamloop.deploy.layout import free_addresses
from beamloop.errors import Refused, Unreachable
from beamloop.model.commands import Command
from beamloop.net.calls import Router
from tests.control.stores import RealStores, patiently
from tests.control.test_motor_record import permitted

pytestmark = pytest.mark.system

IOC = "127.0.0.1"
KNOBS = {
    "distance_mm": KnobConfig((0.0, 500.0), pv="test:plain", ioc=IOC),
    "jet_um": KnobConfig((-9.0, 9.0), pv="test:bouncy", ioc=IOC, stall_s=30.0),
}


class Beamline:
    def __init__(self, folder):
        addresses, self.stores = free_addresses(), RealStores("sqlite", folder)
        self.agent = Node("agent", "agent", next(addresses))
        instrument = InstrumentConfig(
            next(addresses),
            knobs=KNOBS,
            readback_lag_s=0.02,
            counter_lag_s=0.02,
            counter_pv="test:images",
            counter_ioc=IOC,
        )
        cluster = self.stores.cluster
        self.cluster = replace(cluster, instrument=instrument, node=(*cluster.node, self.agent))
        self.map, self.ioc = EpochMap(), None
        self.recorded = False  # There is no edge node, so only a recorded series fills a steady epoch.

    def start_ioc(self):
        self.ioc = subprocess.Popen(
            [sys.executable, Path(__file__).with_name("ioc.py"), IOC], stdout=subprocess.PIPE
        )

    def stop_ioc(self):
        with self.ioc:
            self.ioc.kill()

    async def until(self, condition):
        async with asyncio.timeout(120):
            while not (self.map.current and condition(self.map.current)):
                await asyncio.sleep(0.01)
        return self.map.current

    async def steady_after(self, number):
        return await self.until(lambda epoch: epoch.kind == "steady" and epoch.number > number)

    async def send(self, **fields):
        number = self.map.current.number
        while (
            reply := await self.steering.submit(Command(f"c{number}", number, **fields))
        ).status == "unknown":
            pass
        assert reply.status == "accepted", reply
        return number

    def run(self, story):
        async def with_agent(store):
            host, router = self.stores.host("test"), Router()
            serve_counter(router, lambda: [Series("only", 0, 0, 1, recorded=self.recorded)], print)
            async with host.listen(self.cluster.instrument.counter, router), asyncio.TaskGroup() as tasks:
                agent = tasks.create_task(agent_node.run(self.stores.host("agent"), self.cluster, self.agent))
                following = tasks.create_task(self.map.follow(host, store))
                with closing(Steering(host, self.cluster)) as self.steering:
                    await self.steady_after(-1)
                    await story()
                agent.cancel()
                following.cancel()

        self.stores.run(with_agent, uvloop.run)


@pytest.fixture
def beamline(tmp_path, monkeypatch):
    addresses = free_addresses()
    server, repeater = (next(addresses).partition(":")[2] for _ in range(2))
    confined = {
        "EPICS_CA_AUTO_ADDR_LIST": "NO",
        "EPICS_CAS_AUTO_BEACON_ADDR_LIST": "NO",
        "EPICS_CA_ADDR_LIST": "127.0.0.1",
        "EPICS_CAS_INTF_ADDR_LIST": "127.0.0.1",
        "EPICS_CAS_BEACON_ADDR_LIST": "127.0.0.1",
        "EPICS_CA_SERVER_PORT": server,
        "EPICS_CAS_SERVER_PORT": server,
        "EPICS_CA_REPEATER_PORT": repeater,
        "EPICS_CAS_BEACON_PORT": repeater,
    }
    for name, value in confined.items():
        monkeypatch.setenv(name, value)
    beamline = Beamline(tmp_path)
    beamline.start_ioc()
    yield beamline
    beamline.stop_ioc()


def test_a_motor_record_is_moved_stopped_limited_and_seen_to_move_by_hand(beamline):
    beamline.recorded = True

    async def story():
        epoch = await beamline.steady_after(await beamline.send(set={"distance_mm": 1.0}))
        assert (epoch.setting["distance_mm"], epoch.warnings) == (1.0, ())
        await beamline.until(lambda epoch: beamline.map.final_end(epoch) > epoch.first_frame > 0)

        epoch = await beamline.steady_after(await beamline.send(set={"distance_mm": 200.0}))
        assert (epoch.setting["distance_mm"], epoch.warnings) == (
            1.0,
            ("readback: test:plain allows only 0 to 100.",),
        )

        other = Channels()
        await other.open(["test:plain.VAL", "test:plain.RBV", "test:plain.SET"], IOC)
        await beamline.send(set={"distance_mm": 100.0})
        await beamline.until(lambda epoch: epoch.kind == "transition")
        while not other.writable("test:plain.VAL") or (await other.read("test:plain.RBV"))[0] < 1.5:
            await asyncio.sleep(0.05)
        epoch = await beamline.steady_after(await beamline.send(stop=True))
        assert 1.5 <= epoch.setting["distance_mm"] < 100
        assert [epoch.setting["distance_mm"]] == await other.read("test:plain.RBV")

        await other.write("test:plain.VAL", 2.0)
        # The example motor's last step may miss 2 in the last bit, and the agent may read that position.
        epoch = await beamline.until(
            lambda epoch: epoch.kind == "steady" and abs(epoch.setting["distance_mm"] - 2) < 1e-12
        )
        assert await other.read("test:plain.RBV") == [2]
        assert epoch.warnings == ("readback: distance_mm was changed to 2 by hand.",)

        await other.write("test:plain.SET", 1)
        while await other.read("test:plain.SET") != [1]:
            await asyncio.sleep(0.05)
        epoch = await beamline.steady_after(await beamline.send(set={"distance_mm": 3.0}))
        assert epoch.setting["distance_mm"] == 2 and "SET is on" in epoch.warnings[0]
        await other.close()

    beamline.run(story)


def test_a_stall_of_the_readings_keeps_nobody_from_moving_though_no_frame_is_saved(beamline):
    """The PV counts far faster than the declared rate, so after the stall it seems to have made a step."""

    async def story():
        await beamline.until(lambda _: beamline.map.watermark.captured > 0)
        time.sleep(1.2)
        await asyncio.sleep(3)
        await beamline.steady_after(-1)
        epoch = await beamline.steady_after(await beamline.send(set={"distance_mm": 1.0}))
        assert epoch.setting["distance_mm"] == 1.0

    beamline.run(story)


def test_a_done_flag_that_goes_1_0_1_0_1_off_target_opens_one_epoch_after_the_motor_has_settled(beamline):
    async def story():
        before = await beamline.send(set={"jet_um": 5.0})
        epoch = await beamline.steady_after(before)
        assert (epoch.number, epoch.setting["jet_um"], epoch.warnings) == (before + 2, 5.0, ())

    beamline.run(story)


def test_a_record_that_is_nudged_within_its_tolerance_starts_its_lag(beamline):
    async def story():
        channels, knob = (
            Channels(),
            KnobConfig((0.0, 500.0), tolerance=5.0, lag_s=1.0, pv="test:plain", ioc=IOC),
        )
        host = beamline.stores.host("other")
        motors = EpicsMotors(host, channels, {"distance_mm": knob})
        await beamline.steady_after(-1)
        await motors.open()
        await patiently(motors.read)
        while motors.lags_end > host.now():
            await asyncio.sleep(0.05)
        nudged_at = host.now()
        await channels.write("test:plain.VAL", 0.5)
        while motors.lags_end < nudged_at:
            await asyncio.sleep(0.01)
        assert nudged_at + 1.0 <= motors.lags_end <= host.now() + 1.0
        assert (await motors.read()).values["distance_mm"] <= 0.5
        await channels.close()

    beamline.run(story)


def test_the_motion_of_a_record_hides_no_nudge_of_a_gateways_knob(beamline):
    class Valve:
        stamp = "before"

        def read(self):
            return KnobReading({"valve": 0.0}, False, self.stamp)

    async def story():
        host, router, valve = beamline.stores.host("other"), Router(), Valve()
        serve_knobs(router, valve)
        knobs = {"distance_mm": KNOBS["distance_mm"], "valve": KnobConfig((0.0, 9.0), lag_s=600.0)}
        config = InstrumentConfig("unused:1", next(free_addresses()), knobs, readback_lag_s=0.02)
        devices = Devices(host, config, 100.0)
        async with host.listen(config.motors, router), devices.connected():
            before = (await patiently(lambda: devices.read_knobs(1)))[1]
            await devices.move(1, Order(1, "far", {"distance_mm": 100.0}, ""), permitted)
            while not (read := await devices.read_knobs(1))[0].moving:
                await asyncio.sleep(0.005)
            assert read[1] == before
            valve.stamp, nudged_at = "after", host.now()
            assert (await devices.read_knobs(1))[1] >= nudged_at + 600

    beamline.run(story)


def test_channels_that_caproto_has_given_up_are_found_again_with_their_monitors(beamline, monkeypatch):
    monkeypatch.setattr("beamloop.control.epics.channels.AFRESH_AFTER_S", 1.0)

    async def story():
        channels, heard = Channels(), []
        await channels.open(["test:images"], IOC)
        channels.monitor("test:images", heard.append, lambda: None)
        await patiently(lambda: channels.read("test:images"))
        await channels._channels[
            "test:images"
        ].circuit_manager.disconnect()  # As for a server that is silent.
        async with asyncio.timeout(30):
            [images] = await patiently(lambda: channels.read("test:images"))
            while not heard or heard[-1] <= images:
                await asyncio.sleep(0.05)
        await channels.close()

    beamline.run(story)


def test_the_agent_outlives_a_restart_of_the_ioc(beamline):
    async def story():
        epoch = await beamline.steady_after(await beamline.send(set={"distance_mm": 1.0}))
        beamline.stop_ioc()
        await beamline.until(lambda now: now.kind == "transition")
        beamline.start_ioc()
        assert (await beamline.steady_after(epoch.number)).setting["distance_mm"] == 0
        assert (await beamline.steady_after(await beamline.send(set={"distance_mm": 0.5}))).warnings == ()

    beamline.run(story)


def test_a_write_that_an_outage_has_held_up_does_not_arrive_after_it(beamline):
    async def answer(channels):
        async with asyncio.timeout(120):
            while True:
                with suppress(Unreachable):
                    return await channels.read("test:bouncy.VAL")
                await asyncio.sleep(0.05)

    async def story():
        channels = Channels()
        await channels.open(["test:bouncy.VAL"], IOC)
        await answer(channels)
        beamline.ioc.send_signal(signal.SIGUSR1)
        assert beamline.ioc.stdout.readline() == b"switched\n"
        await channels.write("test:bouncy.VAL", 5.0)
        await asyncio.sleep(2.5)
        beamline.ioc.send_signal(signal.SIGUSR2)
        assert await answer(channels) == [0.0]
        await channels.close()

    uvloop.run(story())


def test_a_read_that_the_ioc_has_denied_gives_no_value(beamline):
    async def story():
        channels = Channels()
        denial = caproto.ReadNotifyResponse([0.0], 6, 1, caproto.CAStatus.ECA_NORDACCESS, 0)
        with pytest.raises(Refused, match="Read access denied"):
            channels._number("m.RBV", denial)
        await channels.close()

    uvloop.run(story())
