"""Following, saving and fetching, against edge nodes in virtual time."""

import asyncio
from contextlib import aclosing

import numpy as np
import pytest

from beamloop.errors import Unreachable
from beamloop.model.records import BatchId, Kind, Records
from beamloop.sim.virtual.network import VirtualConnection
from beamloop.storage.batchset import BatchSet
from beamloop.storage.client import SILENCE_S, LogClient, follow
from beamloop.storage.log import Log
from beamloop.storage.protocol import Followed
from beamloop.storage.writer import Writer
from tests.storage.site import Site, pixels_of, records_for

CONTROL_LOG = Records(Kind.CONTROL_LOG, 0, np.frombuffer(b"the map", np.uint8), np.empty(0, np.uint8))


async def catch_up(site, node, have, kinds=tuple(Kind)):
    found = []
    async with aclosing(follow(site.world.host("ledger"), node, have, kinds)) as deliveries:
        async for delivery in deliveries:
            found += delivery.batches
            if delivery.caught_up:
                break
    return found


def test_a_follower_gets_old_and_new_batches_once_and_resumes_after_a_restart():
    site, seen = Site(edges=2), []

    async def listen():
        async for delivery in follow(site.world.host("ledger"), site.edges[0], BatchSet()):
            seen.extend(delivery.batches)

    async def story():
        await site.start()
        await site.beam(1)
        listening = asyncio.create_task(listen())
        await site.beam(1)
        site.world.power_loss("edge0")
        with pytest.raises(Unreachable):
            await listening
        site.world.start("edge0")
        await site.beam(1)
        await site.flush()
        seen.extend(await catch_up(site, site.edges[0], BatchSet.of(batch for batch, _ in seen)))

    site.world.run(story())
    assert len(seen) == len(dict(seen))
    assert {frame for _, records in seen for frame in records.rows["frame"]} == site.offered_at.keys()
    assert all(
        len(records.details) == records.rows["n_peaks"].sum() and not records.bulk for _, records in seen
    )


def test_new_batches_reach_a_follower_while_a_busy_disk_takes_seconds_for_the_old_ones(monkeypatch):
    site, read, seen_at = Site(edges=2), Log.read, {}

    async def slowly(log, *wanted, **how):
        await asyncio.sleep(1.5 * SILENCE_S)
        return await read(log, *wanted, **how)

    async def listen():
        async for delivery in follow(site.world.host("ledger"), site.edges[0], BatchSet()):
            for _, records in delivery.batches:
                seen_at.update(dict.fromkeys(records.rows["frame"].tolist(), site.world.now()))
            assert not delivery.caught_up or 0 in seen_at

    async def story():
        await site.start()
        await site.beam(1)
        monkeypatch.setattr(Log, "read", slowly)
        site.world.host("ledger").spawn(listen())
        await asyncio.sleep(0.1)
        first_new = len(site.offered_at)
        await site.beam(4)
        await asyncio.sleep(0.5)
        return first_new

    first_new = site.world.run(story())
    assert seen_at.keys() == site.offered_at.keys()
    assert max(at - site.offered_at[frame] for frame, at in seen_at.items() if frame >= first_new) < 0.2


def test_records_are_saved_twice_and_fetched_while_any_one_node_is_silent():
    site = Site()

    async def story():
        await site.start(lanes=0)
        client = LogClient(site.world.host("ledger"), site.edges)
        for node in site.edges:
            earlier = await client.save(records_for(0, 10))
            site.world.pause(node.name)
            began = site.world.now()
            batch = await client.save(records_for(10, 10))
            assert (await client.fetch(earlier, [6], pixels=True, holders=[node.name])).bulk == pixels_of(6)
            assert len((await client.fetch(batch)).rows) == 10
            assert site.world.now() - began < 1.5
            holdings = await client.holdings()
            assert holdings.pop(node.name) is None
            assert all(batch in held.whole for held in holdings.values())
            site.world.resume(node.name)
        with pytest.raises(Unreachable, match="no readable copy"):
            await client.fetch(BatchId(1, 1))
        with pytest.raises(Unreachable, match="10 rows"):
            await client.fetch(batch, [10])

    site.world.run(story())


def test_a_follower_can_ask_for_one_kind():
    site = Site(edges=2)

    async def story():
        await site.start()
        await site.beam(0.5)
        batch = await LogClient(site.world.host("agent"), site.edges).save(CONTROL_LOG)
        await site.beam(0.5)
        [(found, records)] = await catch_up(site, site.edges[1], BatchSet(), [Kind.CONTROL_LOG])
        assert (found, records.rows.tobytes()) == (batch, b"the map")

    site.world.run(story())


def test_nodes_that_were_dialled_at_different_times_deliver_together():
    site, times = Site(edges=2), {"edge0": [], "edge1": []}

    async def listen(node, wait_s):
        await asyncio.sleep(wait_s)
        async for delivery in follow(site.world.host("ledger"), node, BatchSet(), pause_s=0.1):
            times[node.name] += [site.world.now()] * bool(delivery.batches)

    async def story():
        await site.start()
        for node, wait_s in zip(site.edges, (0.0, 0.05), strict=True):
            site.world.host("ledger").spawn(listen(node, wait_s))
        await site.beam(2)

    site.world.run(story())
    gaps_s = [min(abs(one - other) for other in times["edge0"]) for one in times["edge1"]]
    assert len(gaps_s) > 10 and np.median(gaps_s) < 0.01


def test_a_follower_on_a_full_network_gets_rows_that_come_again_for_few_bytes(monkeypatch):
    site, sent_bytes, send = Site(edges=2), [], VirtualConnection.send
    records = records_for(0, 60)
    records.rows["signal"], records.rows["checksum"] = np.random.default_rng(0).integers(
        1 << 30, size=(2, 60)
    )

    def counted(connection, message, *payload, **call):
        if isinstance(message, Followed) and payload:
            sent_bytes.append(sum(map(len, payload)))
        send(connection, message, *payload, **call)

    monkeypatch.setattr(VirtualConnection, "send", counted)
    monkeypatch.setattr(Writer, "narrow", True)

    async def story():
        await site.start()
        host = site.world.host("ledger")
        async with aclosing(follow(host, site.edges[0], BatchSet())) as deliveries:
            for kind in Kind.ROWS, Kind.FRAMES:
                bulk = records.bulk if kind == Kind.FRAMES else b""
                await LogClient(host, site.edges).save(Records(kind, 1, records.rows, records.details, bulk))
                while not (batches := (await anext(deliveries)).batches):
                    pass
                assert [it.rows.tobytes() for _, it in batches] == [records.rows.tobytes()]

    site.world.run(story())
    assert len(sent_bytes) == 2 and sent_bytes[0] > 400 and sent_bytes[1] < 120
