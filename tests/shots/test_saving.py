"""A frame's values are stored with its row on every path."""

import asyncio
from collections import Counter

import msgspec
import numpy as np
import pytest

from beamloop.config.members import VALUES_FORMAT
from beamloop.errors import InputError
from beamloop.model.records import BatchId, Kind, Records
from beamloop.model.values import MISSING_INT, pack_values, sheets_in
from beamloop.net import health
from beamloop.sim.seeded.standins import pixels_for
from beamloop.storage.batch import Batch, parse_lots
from beamloop.storage.tables import pack_tables, unpack_tables
from tests.edge.test_rows_ahead import BOTH_LANES, OneLane
from tests.storage.site import info_for, records_for

DECLARED = {"pulse_id": "int", "x_um": "float"}


def values_of(frames):
    return {"pulse_id": 2**60 + frames, "x_um": frames / 8}


class WithValues(OneLane):
    def __init__(self, declared=DECLARED, **options):
        super().__init__(**options)
        self.cluster = msgspec.structs.replace(self.cluster, values=declared)

    async def send(self, frames, block=4):
        for first in frames[::block]:
            info = info_for(first, block)
            self.lanes[0].offer(1, info, pixels_for(info["frame"] % 3 == 0), values=values_of(info["frame"]))
            await asyncio.sleep(0.02)
        await asyncio.sleep(0.3)

    def copies_with_values(self, kind):
        """Each batch must have the values of exactly its own frames."""
        copies = Counter()
        for records in (batch.records() for batch in self.batches(kind)):
            ((_, lines),) = sheets_in(records.values)
            assert sorted(lines["frame"]) == sorted(records.rows["frame"])
            assert all((lines[name] == it).all() for name, it in values_of(lines["frame"]).items())
            copies.update(lines["frame"].tolist())
        return copies


@BOTH_LANES
def test_values_are_saved_twice_with_rows_that_go_ahead_and_with_whole_records(threads):
    site, later = WithValues(edges=2), range(4000, 4200)

    async def story():
        await site.begin(threads)
        await site.leave_room(0.3)
        await site.send(later)
        assert site.copies_with_values(Kind.ROWS) == dict.fromkeys(later, 2)
        await site.leave_room(100)
        await site.flush()

    site.world.run(story())
    copies = site.copies_with_values(Kind.FRAMES)
    assert len(site.saved_at) == 4200 and min(copies[frame] for frame in site.saved_at) >= 2


@pytest.mark.parametrize("declared", [DECLARED, {}])
def test_no_frame_is_acknowledged_without_its_values_whatever_other_nodes_say(declared, monkeypatch):
    monkeypatch.setattr(health, "NEWEST_FORMAT", 2)
    site = WithValues(declared, edges=2)
    hosts = []

    async def story():
        await site.begin(1)
        hosts.extend(site.world.hosts.values())

    site.world.run(story())
    copies = site.copies_with_values(Kind.FRAMES)
    assert len(site.saved_at) == 4000 and min(copies[frame] for frame in site.saved_at) >= 2
    assert max(it.membership.members.known.stored_format for it in hosts) == VALUES_FORMAT


def test_readers_of_rows_and_peaks_pass_over_the_values():
    pieces = [records_for(first, 5) for first in (0, 5)]
    with_values = [
        Records(it.kind, it.run, it.rows, it.details, it.bulk, pack_values(it.rows["frame"], {"x": 1.5}))
        for it in pieces
    ]
    batches = [Batch.of(BatchId(1, 0), with_values), Batch.of(BatchId(1, 1), pieces).trimmed()]
    peaks = np.concatenate([it.details for it in pieces * 2])
    data = b"".join(part for batch in batches for part in batch.parts())
    (plain,), (whole,) = parse_lots(data), parse_lots(data, with_values=True)
    assert np.array_equal(plain.records.details, peaks) and not plain.records.values
    joined, payload = pack_tables(batches)
    assert np.array_equal(unpack_tables(joined, b"".join(payload)).peaks, peaks)
    assert whole.records.values == batches[0].trimmed().records().values
    assert sheets_in(whole.records.values)[0].lines.tolist() == [(frame, 1.5) for frame in range(10)]


def test_a_gap_is_stored_as_missing_and_not_as_zero():
    values = {"a": [1, None], "b": [None, 0.5], "c": np.ma.array([7, 0], mask=[False, True], dtype="u2")}
    ((_, lines),) = sheets_in(pack_values([3, 4], values))
    assert lines["a"].tolist() == [1, MISSING_INT] and lines["c"].tolist() == [7, MISSING_INT]
    ((_, large),) = sheets_in(pack_values([3, 4], {"pulse_id": [None, np.uint64(2**62 + 1)]}))
    assert large["pulse_id"].tolist() == [MISSING_INT, 2**62 + 1]
    assert np.isnan(lines["b"][0]) and lines["b"][1] == 0.5


@pytest.mark.parametrize(
    ("values", "words"),
    [
        ({"x": [1, 2, 3]}, "one for each frame"),
        ({"x": ["a", "b"]}, "must be numbers"),
        ({"x": np.array([0, 2**63], "u8")}, "below 2\\*\\*63"),
        ({"x um": 1}, "cannot name a value"),
        ({"monitor": 1}, "every frame has a field"),
        ({f"x{n}": 1 for n in range(33)}, "1 to 32"),
    ],
)
def test_values_that_do_not_fit_are_refused_with_the_cause(values, words):
    with pytest.raises(InputError, match=words):
        pack_values([3, 4], values)
