"""A gateway whose receivers run in workers, and chunks that are damaged. In virtual time."""

import asyncio
from collections import deque
from contextlib import nullcontext
from functools import partial

import pytest

from beamloop.adapters.dectris.messages import parsing
from beamloop.adapters.gateway import serving
from beamloop.adapters.gateway.group import LocalGroup
from beamloop.adapters.gateway.receiver import Shares
from beamloop.adapters.gateway.workers import Worker, work
from beamloop.net.calls import Caller
from beamloop.net.health import Health, HealthRequest
from tests.adapters.stream2 import end, image, start
from tests.adapters.test_dectris import BLANK, RATE_HZ, Beamline


class WithWorkers(Beamline):
    """Each worker also has a queue of its own at the detector, which is dropped when it hangs up."""

    def start_gateway(self, name, first_lane, place=None):
        self.queues, self.hung_up, self.exits = [deque(), deque(), deque()], {}, {}
        host = self.world.host(name)
        workers = [Worker(host, partial(self._run_process, number)) for number in range(3)]
        self.task = host.spawn(
            serving.run_with_workers(host, self.cluster, workers, "gateway:9", self.read_clock)
        )

    async def stop(self):
        began = self.world.now()
        self.task.cancel()
        await asyncio.wait([self.task])
        return self.world.now() - began

    async def gauges(self):
        caller = Caller(self.world.host("operator"), "gateway:1")
        return (await caller.call(HealthRequest(), Health, timeout_s=1)).gauges

    async def _run_process(self, number):
        async def fetch():
            if number in self.hung_up or self.queues[number]:
                await asyncio.sleep(0.005)
                return [] if number in self.hung_up else [self.queues[number].popleft()]
            return await self._fetch()

        def hang_up():
            self.hung_up[number] = self.world.now()

        async def program(host):
            def open_group(report):
                return nullcontext(
                    LocalGroup(host, self.cluster, number, [parsing(fetch)], report, Shares(100), hang_up)
                )

            await work(host, "gateway:9", number, open_group)

        self.world.start(f"part{number}", program)
        self.exits[number] = asyncio.Future()
        try:
            return await self.exits[number]
        finally:
            self.world.kill(f"part{number}")


def test_the_workers_share_a_series_and_the_gateway_counts_for_all():
    beamline = WithWorkers()

    async def story():
        beamline.queue.append(start())
        await beamline.expose(200)
        beamline.queue.append(end())
        assert await beamline.counts_when_final() == [[200, 200]]
        assert (await beamline.gauges())["frames_saved_total"] == 200
        assert await beamline.stop() < 0.6

    beamline.run(story)


def test_no_worker_hangs_up_until_all_have_caught_up():
    beamline = WithWorkers()

    async def story():
        beamline.queues[1].extend([start(), *(image(n, BLANK, n / RATE_HZ) for n in range(500))])
        await asyncio.sleep(0.1)
        assert await beamline.stop() > 2
        assert len(beamline.pixels) == 500
        assert len(beamline.hung_up) == 3
        assert max(beamline.hung_up.values()) - min(beamline.hung_up.values()) < 0.01

    beamline.run(story)


def test_a_worker_that_is_killed_is_replaced_and_the_run_goes_on():
    beamline = WithWorkers()

    async def story():
        beamline.queue.append(start())
        await beamline.expose(100)
        (killed := beamline.exits[2]).set_result(-9)
        await beamline.expose(200)
        beamline.queue.append(end())
        ((included, captured),) = await beamline.counts_when_final()
        assert captured == 300 and included > 295 and beamline.exits[2] is not killed
        assert (await beamline.gauges())["frames_saved_total"] > 290

    beamline.run(story)


def test_a_worker_that_is_paused_raises_an_alarm_and_does_not_keep_the_others_from_stopping(caplog):
    beamline = WithWorkers()

    async def story():
        beamline.queue.append(start())
        await beamline.expose(50)
        await asyncio.sleep(1)
        beamline.world.pause("part0")
        await beamline.expose(100)
        assert "is held up" in await beamline.alarms()
        assert await beamline.stop() < serving.STALL_S + 1
        assert (len(beamline.pixels), set(beamline.hung_up)) == (150, {1, 2})

    beamline.run(story)
    assert "hanging up while behind" in caplog.text


@pytest.mark.parametrize("encoding", ["bslz4", "lz4"])
def test_a_damaged_chunk_is_the_only_frame_of_its_block_that_is_lost(encoding):
    class InBatches(Beamline):
        async def _fetch(self):
            await asyncio.sleep(0.1)
            return [self.queue.popleft() for _ in range(len(self.queue))]

    beamline = InBatches()
    images = [image(number, BLANK, encoding=encoding) for number in range(10)]
    images[4] = images[4].replace(BLANK.nbytes.to_bytes(8), (99).to_bytes(8))

    async def story():
        beamline.queue.extend([start(), *images, end()])
        assert await beamline.counts_when_final() == [[9, 10]]
        assert "does not hold" in await beamline.alarms()

    beamline.run(story)
