"""Edge disks that fill in a surge, while many second copies are still owed. The archive frees a little now and then."""

import asyncio
from types import SimpleNamespace

import numpy as np
import pytest

from beamloop.config.cluster import Node
from beamloop.model.records import Kind
from beamloop.storage import space
from beamloop.storage.peers import Peer
from beamloop.storage.space import Space
from tests.edge import hutch as hutch_module
from tests.edge.hutch import Hutch

CALM_S, END_S = 7, 12


def filled(monkeypatch, machines=4, times=3, archive_gib=None, seed=0):
    """The disks hold 4 s of the surge, and are divided up like those of 2 to 8 GB."""

    def node(name, role, *rest, **options):
        return Node(name, role, *rest, disk_gib=0.36 / machines if role == "edge" else archive_gib, **options)

    monkeypatch.setattr(space, "LEAST_ROWS_BYTES", 0)
    monkeypatch.setattr(hutch_module, "Node", node)
    monkeypatch.setattr(hutch_module, "MACHINES", machines)
    monkeypatch.setattr(
        hutch_module, "machine_of", lambda host: int(host[4:]) if host[:4] in ("edge", "lane") else None
    )
    return Hutch(times, 1, CALM_S, END_S, seed, hit_bytes=40_000)


@pytest.mark.parametrize(("machines", "archive_gib"), [(4, None), (4, 0.02), (16, 0.02)])
def test_frames_are_counted_at_once_after_pixels_have_filled_the_disks(monkeypatch, machines, archive_gib):
    hutch = filled(monkeypatch, machines, archive_gib=archive_gib)
    waits_s = (hutch.counted_s - hutch.taken_s)[:-8]
    assert np.isfinite(waits_s).all() and np.quantile(waits_s, 0.99) < 0.4
    assert (hutch.ages_s() < 1).all()


@pytest.mark.parametrize("disk_bytes", [50 << 20, 1 << 30, 8 << 30, 1 << 40])
@pytest.mark.parametrize("share", [1 / 5000, 1 / 20])
def test_pixels_that_are_under_way_leave_room_for_rows(disk_bytes, share):
    room = Space(disk_bytes, SimpleNamespace(root=(root := SimpleNamespace(stored_bytes=0))))
    room.free_bytes, room.keeps_room_for_rows = 1 << 50, True
    while not room.refusal(size_bytes := int(share * disk_bytes), {Kind.FRAMES}):
        root.stored_bytes += size_bytes
    root.stored_bytes += disk_bytes // 100
    assert room.takes_rows and root.stored_bytes > 0.7 * disk_bytes  # A small disk keeps a quarter for rows.


def test_owed_copies_do_not_keep_crossing_to_full_disks(monkeypatch):
    take, sent_at = Peer.take, []

    async def noted(peer, caller, *rest):
        if peer.node.role == "edge" and caller is peer.copies:
            sent_at.append(asyncio.get_running_loop().time())
        await take(peer, caller, *rest)

    monkeypatch.setattr(Peer, "take", noted)
    filled(monkeypatch, archive_gib=0.02)
    assert sent_at[-1] - sent_at[0] < CALM_S + 1
