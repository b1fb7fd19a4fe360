"""The agent talks only to the IOC that the cluster file names, never to a Channel Access gateway.

A second server with the same PVs stands in for the gateway: like one that is cut off from its IOC, it takes writes
that the IOC does not get, and answers reads with values that the IOC does not have.
"""

import asyncio
import os
import subprocess
import sys
from contextlib import asynccontextmanager
from functools import partial
from pathlib import Path

import pytest
import uvloop
from msgspec.structs import replace

from beamloop.control import agent_node
from beamloop.control.agent.devices import Devices
from beamloop.control.agent.state import Order
from beamloop.control.epics.channels import AFRESH_AFTER_S, Channels
from beamloop.control.instrument import ReadCounter, serve_counter
from beamloop.deploy.layout import free_addresses
from beamloop.errors import InputError, Unreachable
from beamloop.net.calls import Router
from tests.control import test_epics
from tests.control.stores import patiently
from tests.control.test_epics import IOC, KNOBS
from tests.control.test_motor_record import permitted

pytestmark = pytest.mark.system
beamline = test_epics.beamline
MOVE = Order(1, "move", {"distance_mm": 1.0}, "")


@pytest.fixture(params=["127.0.0.2", IOC], ids=["on another machine", "on the IOC's machine"])
def gateway(request, beamline, monkeypatch):
    """Its address. The IOC is off, so that the gateway is the first to answer."""
    beamline.stop_ioc()
    host, ioc_port = request.param, os.environ["EPICS_CA_SERVER_PORT"]
    taken = f"{ioc_port} {os.environ['EPICS_CA_REPEATER_PORT']} {beamline.cluster.instrument.counter}"
    port = next(it for address in free_addresses() if (it := address.partition(":")[2]) not in taken)
    monkeypatch.setenv("EPICS_CA_ADDR_LIST", f"{host}:{port} {IOC}")
    ioc = f"{IOC}:{ioc_port}" if host == IOC else IOC
    knobs = {name: replace(knob, ioc=ioc) for name, knob in KNOBS.items()}
    instrument = replace(beamline.cluster.instrument, knobs=knobs, counter_ioc=ioc)
    beamline.cluster = replace(beamline.cluster, instrument=instrument)
    with subprocess.Popen(
        [sys.executable, Path(__file__).with_name("ioc.py"), host],
        env=os.environ | {"EPICS_CA_SERVER_PORT": port, "EPICS_CAS_SERVER_PORT": port},
    ) as process:
        yield f"{host}:{port}"
        process.kill()


@asynccontextmanager
async def channel_at(address):
    channels = Channels()
    try:
        await channels.open(["test:plain.VAL"], address)
        yield channels
    finally:
        await channels.close()


@asynccontextmanager
async def devices_and_a_client_of(gateway, beamline):
    host, router, config = beamline.stores.host("agent"), Router(), beamline.cluster.instrument
    serve_counter(router, list, print)
    client, devices = Channels(), Devices(host, config, 100.0)
    await client.open(["test:plain.VAL"], gateway)
    await patiently(lambda: client.read("test:plain.VAL"))
    async with host.listen(config.counter, router), devices.connected():
        yield devices, client
    await client.close()


def test_a_gateway_is_neither_read_nor_written_to_and_the_alarms_name_it(beamline, gateway):
    async def story():
        async with devices_and_a_client_of(gateway, beamline) as (devices, client):
            for wait_s in 2, AFRESH_AFTER_S:
                await asyncio.sleep(wait_s)
                refusal = f"{gateway} has answered, and is refused"
                with pytest.raises(Unreachable, match=refusal):
                    await devices.read_knobs(1)
                with pytest.raises(Unreachable, match=refusal):
                    await devices.move(1, MOVE, permitted)
                await devices.read_counter(ReadCounter())
                assert refusal in devices.images_trouble
                assert await client.read("test:plain.VAL") == [0]

    uvloop.run(story())


def test_the_ioc_is_used_though_a_gateway_answers_first_and_its_loss_is_not_hidden(beamline, gateway):
    async def story():
        async with devices_and_a_client_of(gateway, beamline) as (devices, client):
            beamline.start_ioc()
            await patiently(lambda: devices.read_knobs(1))
            await patiently(lambda: devices.move(1, MOVE, permitted))
            async with asyncio.timeout(30):
                while (await devices.read_knobs(1))[0].values["distance_mm"] < 1:
                    await asyncio.sleep(0.05)
            assert await client.read("test:plain.VAL") == [0]
            beamline.stop_ioc()
            await asyncio.sleep(2)
            with pytest.raises(Unreachable):
                await devices.read_knobs(1)

    uvloop.run(story())


@pytest.mark.parametrize("gateway", [IOC], indirect=True)
def test_an_address_without_a_port_is_refused_if_two_servers_there_answer(beamline, gateway):
    async def story():
        beamline.start_ioc()
        for address in gateway, beamline.cluster.instrument.counter_ioc:
            async with channel_at(address) as channels:
                await patiently(partial(channels.read, "test:plain.VAL"))
        async with channel_at(IOC) as channels, asyncio.timeout(30):
            while True:
                [answer] = await asyncio.gather(channels.read("test:plain.VAL"), return_exceptions=True)
                if "Add the IOC's port" in str(answer):
                    return
                await asyncio.sleep(0.05)

    uvloop.run(story())


@pytest.mark.parametrize(
    ("change", "advice"),
    [
        ({"knobs": {"jet_um": replace(KNOBS["jet_um"], ioc=None)}}, "`ioc` to the knob jet_um"),
        ({"counter_ioc": None}, "`counter_ioc` to"),
    ],
)
def test_an_agent_does_not_start_without_the_address_of_an_ioc(tmp_path, change, advice):
    site = test_epics.Beamline(tmp_path)
    cluster = replace(site.cluster, instrument=replace(site.cluster.instrument, **change))
    with pytest.raises(InputError, match=advice):
        uvloop.run(agent_node.run(site.stores.host("agent"), cluster, site.agent))
