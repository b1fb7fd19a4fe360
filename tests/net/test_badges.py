"""Real hosts with the same credentials talk only within one experiment."""

import asyncio
import hmac
from contextlib import closing

import pytest
import uvloop

from beamloop.deploy.layout import free_addresses
from beamloop.net import wire
from beamloop.net.calls import Done
from beamloop.net.experiment import Membership, OtherExperiment
from beamloop.net.real import RealHost
from beamloop.net.trust.credentials import make_credentials


@pytest.mark.parametrize("tls", [False, True])
@pytest.mark.parametrize(
    ("data", "experiment", "heard"),
    [
        ("data", "a", True),
        ("renamed", "a", True),
        ("data", "", True),
        ("data", "b", False),
        ("data-b", "", False),
    ],
)
def test_only_the_same_experiment_is_heard(tmp_path, tls, data, experiment, heard):
    credentials, address = make_credentials(tmp_path), next(free_addresses())
    server = RealHost("a", None, credentials, membership=Membership("data", "a"))
    client = RealHost("b", None, credentials, [address] * tls, Membership(data, experiment))

    async def answer(connection):
        connection.send(Done())
        await connection.receive()

    async def story():
        async with server.listen(address, answer):
            if heard:
                with closing(await client.connect(address)) as connection:
                    assert (await connection.receive()).message == Done()
                assert client.membership.experiment == "a"
                return
            with pytest.raises(OtherExperiment, match=f"experiment a with .*'data'.*{experiment}.*'{data}'"):
                await client.connect(address)
            await asyncio.sleep(0.05)
            assert len(server.membership.alarms(server.now())) == 1

    uvloop.run(story())


def test_a_node_of_an_earlier_release_is_not_heard(caplog):
    heard, address = [], next(free_addresses())

    async def handler(connection):
        heard.append(await connection.receive())

    async def story():
        async with RealHost("a").listen(address, handler):
            reader, writer = await asyncio.open_connection(*address.split(":"))
            writer.write(hello := b"BLp1" + bytes(16))
            nonce = (await reader.readexactly(48))[:16]
            writer.write(hmac.digest(b"", b"dialler" + hello + nonce, "sha256"))
            writer.write(b"".join(wire.encode(Done(), (), 0)))
            with pytest.raises((ConnectionError, asyncio.IncompleteReadError)):
                await reader.readexactly(1)
            writer.close()

    uvloop.run(story())
    assert (heard, "before 0.3" in caplog.text) == ([], True)
