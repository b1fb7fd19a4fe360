"""A gateway's mistake or absence must neither pass in silence nor stop anything else."""

import asyncio
import math
from contextlib import closing

import pytest

from beamloop.api.documents import NodeReport
from beamloop.api.next_machine import lacking_spares
from beamloop.api.wording.wording import clock_time
from beamloop.control.agent.readings import checked_series
from beamloop.control.instrument import Series
from beamloop.deploy.layout import free_addresses
from beamloop.errors import Refused, Unreachable
from beamloop.net.calls import Caller, Router
from beamloop.net.health import Health, HealthRequest
from beamloop.net.real import RealHost
from tests.control.bench import Bench

WILD = [math.nan, math.inf, -math.inf, 1.8e18, -1.8e18]


@pytest.mark.parametrize("error", [OSError, ValueError])
def test_a_users_program_still_answers_after_an_error_in_one_of_its_handlers(error):
    errors, reported, address = [error("The line is busy.")], [], next(free_addresses())

    async def answer(*_):
        if errors:
            raise errors.pop()
        return Health()

    async def main():
        asyncio.get_running_loop().set_exception_handler(lambda _, it: reported.append(it["exception"]))
        host, router = RealHost("gateway"), Router()
        router.call(HealthRequest, answer)
        async with host.listen(address, router):
            with closing(Caller(host, address)) as caller:
                with pytest.raises(Unreachable):
                    await caller.call(HealthRequest(), Health, timeout_s=10)
                return await caller.call(HealthRequest(), Health, timeout_s=10)

    assert asyncio.run(main()) == Health()
    assert "The line is busy." in repr(reported)


@pytest.mark.parametrize("age_s", [*WILD, 1.8e9, -1.8e9])
def test_an_impossible_frame_age_is_dropped_with_a_warning_and_the_count_is_kept(age_s):
    series = checked_series(Series(id="a", first_frame=0, captured=10, frame_age=(9, age_s)))
    assert (series.captured, series.frame_age) == (10, None) and "frame_age" in series.warnings[0]


@pytest.mark.parametrize("unix_s", WILD)
def test_a_stored_time_that_no_calendar_has_is_shown_as_unknown(unix_s):
    assert clock_time(unix_s) == "-"


def test_the_only_gateway_is_named_as_lacking_a_spare():
    gateways = [NodeReport(name, "gateway", "ready") for name in ("detector", "detector1")]
    assert "the only gateway" in " ".join(lacking_spares(gateways[:1]))
    assert not list(lacking_spares(gateways))


def test_a_standby_gateway_on_the_same_machine_is_no_spare():
    gateways = [NodeReport(name, "gateway", "ready", machine="det") for name in ("detector", "detector1")]
    assert "frames may be lost" in " ".join(lacking_spares(gateways))


@pytest.mark.parametrize("error", [Refused, TimeoutError])
def test_a_stop_that_fails_is_not_taken_for_done_though_the_answer_is_lost(error):
    bench = Bench(agents=1)
    bench.instrument.move_s = 20.0

    def fail_unheard(_):
        cut = bench.world.partition(["instrument"], ["agent0"], one_way=True)
        asyncio.get_running_loop().call_later(0.8, bench.world.heal, cut)
        raise error("The controller does not answer.")

    async def story():
        await bench.send(set={"jet_um": 40.0})
        await asyncio.sleep(1)
        bench.instrument.stop = fail_unheard
        await bench.send(id="stop", stop=True)
        await asyncio.sleep(3)
        assert "The controller does not answer." in (await bench.decision("stop")).failure

    bench.run(story)
