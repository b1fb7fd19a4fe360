"""What the audit and the export see of a running cluster."""

import asyncio

import pytest

from beamloop.adapters.snapshot import _snapshot
from tests.api.support import make_result, writes_for
from tests.control.bench import Bench


@pytest.mark.parametrize(("published_after_s", "seen"), [(0.3, [0]), (60.0, [])])
def test_it_waits_a_moment_for_the_first_result_of_a_new_epoch(published_after_s, seen):
    bench = Bench()

    async def publish():
        await asyncio.sleep(published_after_s)
        await bench.store.commit({}, writes_for(make_result()))

    async def story():
        host = bench.world.host("client")
        host.spawn(publish())
        assert list((await _snapshot(host, bench.cluster)).results) == seen

    bench.run(story)
