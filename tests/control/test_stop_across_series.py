"""A stop is not outrun by a detector that is armed again and again."""

import pytest

from tests.control.bench import Bench


@pytest.mark.parametrize(("across_series", "status"), [(True, "accepted"), (False, "rejected")])
def test_a_stop_may_be_meant_for_the_series_that_follow(across_series, status):
    bench = Bench()

    async def story():
        await bench.send(set={"jet_um": 100.0})
        await bench.until(lambda: bench.map.current.kind == "transition")
        seen = bench.map.current
        bench.instrument.restart()
        await bench.until(lambda: bench.map.current.run > seen.run)
        reply = await bench.send(epoch=seen.number, stop=True, across_series=across_series)
        assert reply.status == status, reply
        if across_series:
            assert (await bench.settled(seen.number)).setting["jet_um"] < 100

    bench.run(story)


def test_it_is_outdated_by_any_move_and_lets_no_move_through():
    bench = Bench()

    async def story():
        seen = bench.map.current
        bench.instrument.restart()
        await bench.until(lambda: bench.map.current.run > seen.run and bench.map.current.kind == "steady")
        late = {"epoch": seen.number, "across_series": True}
        assert "outdated" in (await bench.send(set={"jet_um": 1.0}, **late)).reason
        await bench.send(set={"jet_um": 100.0})
        await bench.until(lambda: bench.map.current.kind == "transition")
        assert "outdated" in (await bench.send(stop=True, **late)).reason
        await bench.settled(bench.map.current.number)

    bench.run(story)
