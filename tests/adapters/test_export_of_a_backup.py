"""Only the archive can tell a hutch that has started again from a backup, so an export needs its word."""

import asyncio
from contextlib import closing

import pytest

from beamloop.adapters.export.source import Source
from beamloop.adapters.snapshot import _snapshot
from tests.control.test_lost_hutch import CENTRE, HUTCH, Site


@pytest.mark.parametrize(("restarted", "needed"), [((), ()), ((*HUTCH, *CENTRE), ()), (HUTCH, CENTRE)])
def test_an_export_needs_the_archive_only_if_the_hutch_started_without_it(restarted, needed):
    site = Site()

    async def story():
        await site.take_a_run()
        for name in (*HUTCH, *CENTRE) if restarted else ():
            site.world.kill(name)
        site.up(*restarted)
        await asyncio.sleep(15)
        for name in CENTRE:
            site.world.kill(name)
        with closing(Source(await _snapshot(site.world.host("reader"), site.cluster))) as source:
            await source.ask_all_nodes()
            assert source.unheard == set(needed)

    site.world.run(story())
