"""Every block ends in one callback, and none is saved with pixels that are not its own."""

import asyncio
import ctypes
import multiprocessing
import resource
from collections import deque
from contextlib import suppress

import numpy as np
import pytest

from beamloop.edge import packing
from beamloop.edge.lane import Lane
from beamloop.edge.protocol import CompressedFrame, FrameBlock
from beamloop.edge.reduce_block import fingerprint, quick_fingerprint
from beamloop.edge.sending.block import Block
from beamloop.edge.sending.outbox import Channel, Outbox
from beamloop.net import wire
from beamloop.sim.virtual.network import VirtualConnection
from tests.edge.overload import Overload
from tests.edge.test_rows_ahead import OneLane
from tests.storage.site import SHAPE, Site, info_for

PIXELS = np.zeros((1, *SHAPE), np.uint16)


@pytest.mark.parametrize("form", ["array", "list", "compressed"])
@pytest.mark.parametrize("photons", [0.0002, 0.01, 0.03])
def test_a_sparse_frame_is_told_from_any_other(form, photons):
    chance, buffer = np.random.default_rng(0), np.zeros((1, 256, 256), np.uint16)
    pixels = {
        "array": buffer,
        "list": [buffer[0]],
        "compressed": [CompressedFrame("lz4", (256, 256), "uint16", buffer)],
    }[form]
    prints = set()
    for _ in range(100):
        buffer[:] = chance.poisson(photons, buffer.shape)
        prints.add(fingerprint(pixels))
    assert len(prints) == 100


def test_a_raw_lane_that_is_paused_before_it_sends_saves_no_later_pixels(monkeypatch):
    site, buffer, send = Site(), PIXELS.copy(), VirtualConnection.send

    def send_after_a_pause(connection, message, *payload, **call):
        if isinstance(message, FrameBlock):
            site.world.hosts["detector"]._clock_offset_s += 2
            buffer[:] = 1
        send(connection, message, *payload, **call)

    def decode_or_drop(*packet, decode=wire.decode):
        with suppress(wire.Corrupt):
            return decode(*packet)
        return wire.Packet(wire.Message())

    monkeypatch.setattr(VirtualConnection, "send", send_after_a_pause)
    monkeypatch.setattr(wire, "decode", decode_or_drop)

    async def story():
        await site.start(lanes=1, window_s=1.0)
        site.lanes[0].offer(1, info_for(0, 1), lambda: buffer)
        await asyncio.sleep(5)

    site.world.run(story())
    assert list(site.lost) == [0] and not site.times_stored()


@pytest.mark.parametrize("pixels", [lambda: {}["gone"], lambda: None], ids=["raises", "returns nothing"])
def test_a_pixel_function_that_fails_costs_only_its_block(pixels):
    site = Site()

    async def story():
        await site.start(lanes=1)
        for frame in range(3):
            site.lanes[0].offer(1, info_for(frame, 1), pixels if frame == 1 else lambda: PIXELS)
        await site.flush()

    site.world.run(story())
    assert sorted(site.saved_at) == [0, 2] and "could not be read" in site.lost[1]


def test_a_shape_of_numpy_integers_can_be_sent():
    frame = CompressedFrame("lz4", tuple(np.array([2, 2])), "uint16", b"x")
    packed = packing.pack(0, 1, info_for(0, 1), [frame])
    assert wire.encode(packed.message, (), 0) and packed.message.shape == (2, 2)


def test_blocks_are_settled_when_a_lane_is_left_at_once_and_afterwards():
    site = Site()

    async def story():
        async with Lane(site.world.host("detector"), site.edges, on_lost=site._lost) as lane:
            lane.offer(1, info_for(0, 1), PIXELS)
        lane.offer(1, info_for(1, 1), PIXELS)

    site.world.run(story())
    assert list(site.lost) == [0, 1]


def test_a_last_try_is_not_spent_on_a_node_that_has_been_silent_since_the_others_died():
    site = Site()

    async def story():
        await site.start(lanes=1, window_s=60)
        for node in site.edges:
            site.world.pause(node.name)
        site.lanes[0].offer(1, info_for(0, 1), PIXELS)
        for deaths, (node, wait_s) in enumerate(zip(site.edges, (0.05, 0.1, 0.08), strict=True)):
            while site.lanes[0].resent_blocks < deaths:
                await asyncio.sleep(0.002)
            await asyncio.sleep(wait_s)
            site.world.kill(node.name)
            site.world.loop.call_later(1, site.world.start, node.name)
        await site.flush()

    site.world.run(story())
    assert list(site.saved_at) == [0]


def test_no_block_is_dropped_before_its_window_has_passed():
    outbox, channel = Outbox(1.0, 1), Channel(0, credit_bytes=1, troubled=False)
    outbox.channels.append(channel)
    ages_s = []
    for step in range(400):
        outbox.held.add(Block(step, 1, info_for(step, 1), None, 0, now := step / 100))
        for _, block, _ in outbox.assign([channel] * (step % 2), now):
            outbox.saved(channel, block.ticket, now)
        ages_s += [now - block.offered_at for block in outbox.age_out(now)]
    assert ages_s and min(ages_s) > 1.0


def test_a_lane_reduces_no_more_blocks_at_once_than_it_has_cores():
    site, busy = OneLane(threads=8), []
    (host := site.world.host("detector")).cores = 2

    async def story():
        await site.begin(None)
        host.compute = lambda *_: busy.append(1) or asyncio.Event().wait()
        await site.send(range(4000, 4040))

    site.world.run(story())
    assert len(busy) == 2


@pytest.mark.parametrize("frozen_s", [0.6, 3.0])
def test_a_block_that_freezes_nodes_before_they_die_is_given_up_after_three(monkeypatch, frozen_s):
    site, deaths, send = Site(), [], VirtualConnection.send
    world = site.world

    def restart(name):
        world.kill(name)
        world.start(name)

    def send_and_freeze(connection, message, *payload, **call):
        if isinstance(message, FrameBlock) and not world.mute(name := connection.peer.host):
            deaths.append(name)
            world.pause(name)
            world.loop.call_later(frozen_s, restart, name, context=world.network.outside)
        send(connection, message, *payload, **call)

    monkeypatch.setattr(VirtualConnection, "send", send_and_freeze)

    async def story():
        await site.start(lanes=1, window_s=10)
        site.lanes[0].offer(1, info_for(0, 1), PIXELS)
        await site.flush()

    world.run(story())
    assert len(deaths) <= 3


@pytest.mark.parametrize("fault", ["all freeze and die", "the lane is cut off"])
def test_silence_that_no_block_has_caused_costs_none(fault):
    site = Site()
    world, names = site.world, [node.name for node in site.edges]

    async def story():
        await site.start(lanes=1, window_s=10)
        beam = asyncio.create_task(site.beam(6))
        await asyncio.sleep(0.5)
        if fault == "the lane is cut off":
            world.partition(["detector"], names)
            await asyncio.sleep(4)
            world.heal()
        else:
            for name in names:
                world.pause(name)
            await asyncio.sleep(0.8)
            for name in names:
                world.kill(name)
                world.start(name)
        await beam
        await site.flush()

    world.run(story())
    assert not site.lost


def send_through_a_reducer_that_crashes():
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))

    class Crashing(Overload):
        def _reducer(self, reducer, disk=None):
            reducer = super()._reducer(reducer, disk)
            if disk:  # It is a lane's.
                reducer.reduce = lambda *_: ctypes.string_at(0)
            return reducer

    Crashing("disks", lambda _: 10, 0.1)


@pytest.mark.xfail(strict=True, reason="A lane reduces in the sender's own process.")
def test_a_crash_of_the_reducer_does_not_end_the_sender():
    sender = multiprocessing.get_context("spawn").Process(target=send_through_a_reducer_that_crashes)
    sender.start()
    sender.join()
    assert sender.exitcode == 0


@pytest.mark.parametrize("settled", [True, False])
def test_changed_pixels_count_as_damage_only_if_their_block_was_not_settled(monkeypatch, settled):
    site, send, spoilt = Site(), VirtualConnection.send, []

    def send_changed(connection, message, *payload, **call):
        if isinstance(message, FrameBlock) and connection.peer.host == "edge0" and len(spoilt) < 3:
            spoilt.append(connection)
            payload = (np.full_like(PIXELS, 7), *payload[1:])
        send(connection, message, *payload, **call)

    monkeypatch.setattr(VirtualConnection, "send", send_changed)

    async def story():
        await site.start(lanes=1)
        for frame in range(3):
            if settled:
                site.world.pause("edge0")
            site.lanes[0].offer(1, info_for(frame, 1), PIXELS)
            await site.flush()
            site.world.resume("edge0")
            await asyncio.sleep(2)
        return [connection in site.lanes[0]._connections.values() for connection in spoilt]

    assert site.world.run(story()) == [settled] * 3
    assert site.times_stored() == dict.fromkeys(range(3), 2)


def test_info_that_is_used_again_changes_no_frame_that_was_offered():
    site = Site()

    async def story():
        await site.start(lanes=1)
        info = info_for(0, 1)
        for frame in range(3):
            info["frame"] = frame
            site.lanes[0].offer(1, info, PIXELS)
        await site.flush()

    site.world.run(story())
    assert sorted(site.saved_at) == sorted(site.times_stored()) == [0, 1, 2]


@pytest.mark.parametrize("side", [256, 1500])
def test_a_block_is_given_up_if_one_pixel_changes_after_the_offer(side):
    site = Site(shape=(side, side))
    pixels = np.random.default_rng(0).integers(0, 1000, (5, side, side), np.uint16)

    async def story():
        await site.start(lanes=1)
        site.lanes[0].offer(1, info_for(0, 5), pixels)
        pixels[4, 200, 77] += 1
        site.lanes[0].offer(1, info_for(5, 5), pixels)
        await site.flush()

    site.world.run(story())
    assert sorted(site.times_stored()) == [5, 6, 7, 8, 9] and "were changed" in site.lost[0]
    assert quick_fingerprint(deque(pixels), pixels.nbytes) == fingerprint(pixels)
