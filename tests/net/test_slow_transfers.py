"""A bulk call's time limit is for a transfer that has stopped, and not for one that is slow."""

import asyncio
import socket
from contextlib import closing, nullcontext

import pytest

from beamloop.errors import Unreachable
from beamloop.model.addresses import split_address
from beamloop.net.calls import Caller
from tests.net.test_hosts import EchoForTest, echo_router, run  # noqa: F401

STEP_BYTES, STEPS, LIMIT_S = 100_000, 30, 2.0


@pytest.mark.parametrize("run", ["real"], indirect=True)
@pytest.mark.parametrize("stops", [False, True])
def test_a_call_is_timed_out_only_once_its_bytes_have_stopped(run, monkeypatch, stops):  # noqa: F811
    async def relay(reader, writer):
        left_bytes = STEP_BYTES * STEPS * (0.2 if stops else 2)
        with closing(writer):
            while data := await reader.read(STEP_BYTES):
                if (left_bytes := left_bytes - len(data)) > 0:
                    writer.write(data)
                    await asyncio.sleep(0.1 * len(data) / STEP_BYTES)

    async def story(server, client, address):
        async def slowly(reader, writer):
            far_reader, far_writer = await asyncio.open_connection(*split_address(address))
            await asyncio.gather(relay(reader, far_writer), relay(far_reader, writer), return_exceptions=True)

        async with server.listen(address, echo_router()):
            with closing(await asyncio.start_server(slowly, "127.0.0.1", 0)) as proxy:
                proxy.sockets[0].setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, STEP_BYTES)
                monkeypatch.setattr(
                    client, "route", lambda _: f"127.0.0.1:{proxy.sockets[0].getsockname()[1]}"
                )
                payload = bytes(STEP_BYTES * STEPS)
                with (
                    closing(Caller(client, address, bulk=True)) as caller,
                    pytest.raises(Unreachable) if stops else nullcontext(),
                ):
                    assert (
                        await caller.exchange(EchoForTest(1), payload, timeout_s=LIMIT_S)
                    ).payload == payload

    run(story)
