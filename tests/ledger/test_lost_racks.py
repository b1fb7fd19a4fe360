"""What results say while a rack is silent, and while many older epochs wait to be published again."""

import asyncio

import numpy as np
import pytest
from msgspec.structs import replace

from beamloop.config.members import Member, MemberList, Stage
from beamloop.storage.client import LogClient
from tests.ledger.hutch import Hutch, frame_records

FAR = ["edge2", "edge3"]


@pytest.mark.parametrize(("new_ledgers", "retired"), [(False, False), (True, False), (False, True)])
def test_frames_that_a_cut_off_rack_has_acknowledged_count_when_it_is_back(new_ledgers, retired):
    hutch = Hutch(edges=4)
    nodes = (replace(it, rack=f"r{it.name in FAR}") if it.role == "edge" else it for it in hutch.cluster.node)
    hutch.cluster = replace(hutch.cluster, node=tuple(nodes))

    async def story():
        far = LogClient(hutch.world.host("lane"), hutch.cluster.nodes("edge")[2:])
        near = [it.name for it in hutch.cluster.node if it.name not in FAR]
        hutch.world.partition([*FAR, "lane"], [*near, "hutch"])
        await asyncio.sleep(2)
        frames = hutch.captured + np.arange(100, 300)
        hutch.unsent = lambda it: np.isin(it, frames)
        await asyncio.sleep(1)
        await far.save(frame_records(frames))
        hutch.change()
        await asyncio.sleep(40)
        assert (hutch.seen.results[0].state, hutch.seen.results[0].edge.missing) == ("closed", 0)
        assert not hutch.seen.current.edge.stale
        result = hutch.seen.results[0].edge
        assert result.coverage.captured - result.coverage.included == len(frames)
        if retired:
            gone = MemberList().merged(Member(it, Stage.RETIRED) for it in hutch.cluster.nodes("edge")[2:])
            for name in [*near, "hutch"]:
                hutch.world.host(name).membership.members.learn(gone)
            await hutch.until(lambda: hutch.seen.results[0].state == "final")
            assert hutch.seen.results[0].edge.missing == len(frames)
            return
        for name in ["ledger0", "ledger1"] * new_ledgers:
            hutch.world.kill(name)
            hutch.world.start(name)
        await asyncio.sleep(2)
        hutch.world.heal()
        hutch.saved.update(frames.tolist())
        await hutch.finish()

    hutch.run(story)


def test_an_older_epoch_that_is_published_too_low_is_not_final_and_misses_nothing():
    hutch = Hutch()

    async def story():
        held_back, too_low = [], set()
        hutch.unsent = lambda frames: held_back.append(frames) or np.ones(len(frames), bool)
        for name in ("edge0", "edge1", "edge2"):
            hutch.world.pause(name)
        for _ in range(150):
            hutch.change()
            await asyncio.sleep(0.06)
        hutch.unsent = lambda frames: np.zeros(len(frames), bool)
        for name in ("edge0", "edge1", "edge2"):
            hutch.world.resume(name)
        hutch.world.host("lane").spawn(hutch.save(np.concatenate(held_back)))
        for _ in range(600):
            await asyncio.sleep(0.01)
            for result in hutch.seen.results.values():
                if result.end_frame and result.edge.coverage.included < result.end_frame - result.first_frame:
                    too_low.add(result.epoch)
                    assert result.edge.coverage.fraction < 1
                    assert (result.state, result.edge.missing) == ("closed", 0)
        assert len(too_low) > 100
        assert all(it.edge.coverage.fraction == 1 for it in hutch.seen.results.values() if it.epoch < 150)
        await hutch.finish()

    hutch.run(story)
