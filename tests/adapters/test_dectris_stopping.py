"""A gateway that is told to stop, or that meets an image which the reducer cannot take."""

import asyncio

import pytest

from beamloop.adapters.dectris.messages import parsing
from beamloop.adapters.gateway import serving
from tests.adapters.stream2 import end, image, start
from tests.adapters.test_dectris import BLANK, RATE_HZ, Beamline, frames


class Stoppable(Beamline):
    """Hanging up drops what was queued for the gateway, as ZeroMQ does."""

    def start_gateway(self, name, first_lane, place=None):
        self.dropped = None
        host = self.world.host(name)
        self.task = host.spawn(
            serving.run(
                host,
                self.cluster,
                [*map(parsing, self.sources)],
                self.read_clock,
                buffer_bytes=self._buffer_bytes,
                hang_up=self._hang_up,
            )
        )

    async def stop(self):
        """Returns how long it took."""
        began = self.world.now()
        self.task.cancel()
        await asyncio.wait([self.task])
        return self.world.now() - began

    def _hang_up(self):
        self.dropped, self.stalled = len(self.queue), True


@pytest.mark.parametrize("sync_s", [0.002, 0.3])
@pytest.mark.parametrize("period_s", [0, 1 / RATE_HZ, 1e-5])
def test_a_backlog_is_saved_before_the_gateway_hangs_up(period_s, sync_s):
    beamline = Stoppable(buffer_bytes=100)

    async def story():
        for name in ("edge0", "edge1"):
            beamline.world.disks[name].sync_s = sync_s
        beamline.queue.extend([start(), *(image(n, BLANK, n * period_s) for n in range(1000))])
        await asyncio.sleep(0.1)
        assert len(beamline.queue) > 700
        await beamline.stop()
        assert beamline.dropped == 0
        assert len(beamline.pixels) == 1000

    beamline.run(story)


def test_a_backlog_behind_a_slow_network_is_saved_though_the_socket_is_often_empty():
    class Trickling(Stoppable):
        async def _fetch(self):
            await asyncio.sleep(0.02)
            return await super()._fetch() if self.world.random.random() < 0.7 else []

    beamline = Trickling()

    async def story():
        beamline.queue.extend([start(), *(image(n, BLANK, n / 1000) for n in range(300))])
        await asyncio.sleep(1)
        await beamline.stop()
        assert (beamline.dropped, len(beamline.pixels)) == (0, 300)

    beamline.run(story)


def test_a_gateway_that_keeps_up_with_the_stream_stops_at_once():
    beamline = Stoppable()

    async def story():
        beamline.queue.append(start())
        exposing = asyncio.create_task(beamline.expose(500))
        await asyncio.sleep(2)
        assert await beamline.stop() < 0.5
        assert beamline.dropped < 5
        exposing.cancel()

    beamline.run(story)


def test_images_of_a_series_that_begins_just_before_the_hang_up_are_saved(caplog):
    beamline = Stoppable()
    beamline.left = [start(2), *frames(0, 1, series=2)]

    async def last_words():
        """Its socket has had them since a moment before the hang-up."""
        await asyncio.sleep(0.02)
        return [beamline.left.pop(0) for _ in beamline.left[:]] if beamline.stalled else []

    beamline.sources = [last_words, beamline._fetch]

    async def story():
        await beamline.expose(100)
        await beamline.stop()
        assert "received frames saved" not in caplog.text
        assert (2, 0) in beamline.pixels

    beamline.run(story)


def test_a_gateway_that_can_save_nothing_gives_up_and_says_what_is_lost(caplog):
    beamline = Stoppable(buffer_bytes=100)

    async def story():
        beamline.queue.append(start())
        await beamline.expose(100)
        beamline.world.kill("edge1")
        await beamline.expose(300)
        assert serving.STALL_S < await beamline.stop() < serving.STALL_S + 1

    beamline.run(story)
    assert "what the detector had queued for this gateway is lost" in caplog.text


def test_an_image_that_breaks_the_reducer_is_the_only_one_lost():
    class Fragile(Beamline):
        def reduce(self, run, frames, info):
            if 13 in info["frame"]:
                raise IndexError("out of bounds")
            return super().reduce(run, frames, info)

        async def _fetch(self):
            await asyncio.sleep(0.1)
            return [self.queue.popleft() for _ in range(len(self.queue))]

    beamline = Fragile()

    async def story():
        beamline.queue.append(start())
        await beamline.expose(200)
        beamline.queue.append(end())
        assert "IndexError: out of bounds" in await beamline.alarms()
        assert await beamline.counts_when_final() == [[199, 200]]

    beamline.run(story)
