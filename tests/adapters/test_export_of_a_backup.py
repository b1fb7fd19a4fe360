"""Only the archive can tell a hutch that has started again from a backup, so an export needs its word."""

import asyncio
from contextlib import closing, nullcontext

import pytest

from beamloop.adapters.export.follow import _Follower
from beamloop.adapters.export.source import Source
from beamloop.adapters.snapshot import _snapshot, forgotten_archives
from beamloop.config.cluster import Node
from beamloop.config.members import Member, MemberList, Stage
from beamloop.errors import BeamloopError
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


@pytest.mark.parametrize(("stage", "forgotten"), [(Stage.ACTIVE, ["archive7"]), (Stage.RETIRED, [])])
def test_the_archive_tells_of_its_nodes_that_a_backup_does_not_know(stage, forgotten, tmp_path):
    site, added = Site(), Member(Node("archive7", "archive", "archive7:1"), stage)

    async def story():
        await site.take_a_run()
        snapshot = await _snapshot(site.world.host("reader"), site.cluster)
        site.world.host("archive0").membership.members.learn(MemberList((added,)))
        assert await forgotten_archives(snapshot._replace(may_be_backup=True)) == forgotten
        follower = _Follower(snapshot._replace(may_be_backup=True, results={}), tmp_path, None, print)
        follower._turn = lambda _: asyncio.sleep(0, "")  # All that the known nodes hold is in parts.
        with pytest.raises(BeamloopError, match="only archive7") if forgotten else nullcontext():
            await follower.finish()

    site.world.run(story())
