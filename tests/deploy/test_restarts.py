"""A node that was started again says so, whoever started it."""

import asyncio
import signal
import time
from contextlib import suppress

import pytest

from beamloop.deploy.supervisor import Supervisor
from beamloop.net.restarts import MAX_RESTARTS, Restart, noting_restarts, recent_restarts
from tests.deploy.test_supervisor import cluster_file  # noqa: F401


@pytest.fixture
def life(tmp_path, monkeypatch):
    def live(at_s, *, dies=False, for_s=0):
        monkeypatch.setattr(time, "time", lambda: at_s)
        with suppress(RuntimeError), noting_restarts(tmp_path / "logs/node.starts"):
            monkeypatch.setattr(time, "time", lambda: at_s + for_s)
            restarts = recent_restarts()
            if dies:
                raise RuntimeError
        return restarts

    return live


def test_a_death_is_told_from_an_orderly_stop_and_both_are_forgotten_after_an_hour(life):
    assert life(0, dies=True) == ()
    assert life(100) == (Restart(0, True),)
    assert life(130) == (Restart(0, False), Restart(30, True))
    assert life(140, for_s=3595) == (Restart(3595, False),)


def test_the_next_shift_is_no_restart_and_a_crash_loop_is_bounded(life):
    life(0)
    assert life(86_400) == ()
    assert len([life(86_400 + n, dies=True) for n in range(80)][-1]) == MAX_RESTARTS


def test_an_orderly_stop_is_noted_though_no_new_file_can_be_written(life, tmp_path):
    life(0, dies=True)
    (tmp_path / "logs/node.starts.new").mkdir()
    life(10)
    assert life(20) == (Restart(0, False), Restart(10, True))


def test_a_node_runs_with_a_damaged_or_unwritable_record(life, tmp_path):
    (tmp_path / "logs").write_text("no folder")
    assert life(0) == ()
    (tmp_path / "logs").unlink()
    life(1)
    (tmp_path / "logs/node.starts").write_bytes(b"\0\xff")
    assert life(2) == ()


@pytest.mark.system
def test_a_killed_process_reports_its_death_and_a_stopped_one_does_not(cluster_file):  # noqa: F811
    async def story():
        async with Supervisor(cluster_file) as supervisor:
            store = supervisor.cluster.named("store0")

            async def deaths():
                await supervisor.wait_ready()
                return [restart.died for restart in (await supervisor.health(store)).restarts]

            supervisor.start_all([store])
            assert await deaths() == []
            supervisor.signal("store0", signal.SIGKILL)
            assert await deaths() == [True]
            await supervisor.stop("store0")
            supervisor.start("store0")
            assert await deaths() == [False, True]

    asyncio.run(story())
