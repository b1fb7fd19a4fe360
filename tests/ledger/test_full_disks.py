"""Edge disks that have room for rows but not for pixels, so that repair cannot copy whole records."""

import asyncio
from dataclasses import replace

import numpy as np
import pytest

from beamloop.errors import BeamloopError
from beamloop.model.records import Kind
from beamloop.storage.batchset import BatchSet
from beamloop.storage.client import LogClient
from beamloop.storage.streams import stream_kind
from beamloop.storage.writer import Writer
from tests.ledger import hutch as hutch_module
from tests.ledger.hutch import Hutch, frame_records, is_hit

SINGLE, ABSENT = np.arange(400, 440), np.arange(1400, 1500)


class FullDisks(Hutch):
    def __init__(self, monkeypatch):
        super().__init__(edges=4, ledgers=1)
        self.writers, self.logs, self._monkeypatch, create = {}, {}, monkeypatch, Writer.__init__
        self.unsent = lambda frames: np.isin(frames, SINGLE) | np.isin(frames, ABSENT)

        def noted(writer, log, peers, place):
            create(writer, log, peers, place)
            if place in self.logs:
                log.space.quota_bytes = self.logs[place].space.quota_bytes
            self.writers[place], self.logs[place] = writer, log

        monkeypatch.setattr(Writer, "__init__", noted)
        monkeypatch.setattr("beamloop.storage.space.Space._rows_bytes", 64 << 20)

    def fill(self, *places):
        """From here on the detector's frames are saved as a lane would save them: as rows alone."""
        for place in places:
            self.logs[place].space.quota_bytes = 32 << 20
        self._monkeypatch.setattr(
            hutch_module, "frame_records", lambda frames: replace(frame_records(frames), kind=Kind.ROWS)
        )

    async def last_result(self):
        await self.until(lambda: self.captured > ABSENT[-1])
        self.change()
        await asyncio.sleep(1)
        self.beam_on = False
        await asyncio.sleep(15)
        return self.seen.results[0]


async def the_partners_refuse(hutch):
    hutch.fill(1, 2, 3)
    with pytest.raises(BeamloopError):
        await hutch.writers[0].save([frame_records(SINGLE)])
    hutch.fill(0)
    hutch.world.power_loss("edge3")


async def the_writer_refuses(hutch):
    hutch.fill(0)
    hutch.logs[0].append = refusing_late(append := hutch.logs[0].append)
    with pytest.raises(BeamloopError):
        await hutch.writers[0].save([frame_records(SINGLE)])
    hutch.logs[0].append = append
    hutch.fill(1, 2, 3)


def refusing_late(append):
    async def late(batches):
        await asyncio.sleep(0.05)
        await append(batches)

    return late


async def a_node_that_owes_a_copy_restarts(hutch):
    await hutch.writers[0].keep([frame_records(SINGLE)], apart=True)
    hutch.fill(0, 1, 2, 3)
    hutch.world.kill("edge0")
    hutch.world.start("edge0")


async def a_holder_dies_before_the_ledger_has_heard_it(hutch):
    hutch.world.partition(["ledger0"], ["edge0"])
    await hutch.writers[0].save([frame_records(SINGLE)])
    hutch.fill(0, 1, 2, 3)
    hutch.world.power_loss("edge0")


@pytest.mark.parametrize(
    "leave_one_copy",
    [
        the_partners_refuse,
        the_writer_refuses,
        a_node_that_owes_a_copy_restarts,
        a_holder_dies_before_the_ledger_has_heard_it,
    ],
)
def test_a_batch_that_cannot_be_copied_is_counted_and_absent_frames_are_missing(monkeypatch, leave_one_copy):
    hutch = FullDisks(monkeypatch)

    async def story():
        await hutch.until(lambda: hutch.captured > SINGLE[-1])
        await leave_one_copy(hutch)
        edge, one = (await hutch.last_result()).edge, is_hit(SINGLE).sum()
        assert (edge.missing, edge.coverage.included) == (len(ABSENT), edge.coverage.captured - len(ABSENT))
        assert edge.pixels.one == one
        for log in hutch.logs.values():
            log.space.quota_bytes = None
        await hutch.until(lambda: hutch.seen.results[0].edge.pixels.two == edge.pixels.two + one, 10)
        after = hutch.seen.results[0].edge
        assert (after.coverage, after.hits, after.disputed) == (edge.coverage, edge.hits, 0)

    hutch.run(story)


def test_pixels_that_only_the_archive_still_holds_are_not_called_lost(monkeypatch):
    """The archive has pulled a batch whose second copy was put off, and its node has trimmed it."""
    monkeypatch.setattr("beamloop.ledger.ledger_state.RECORDS_KEPT_S", 10)
    hutch = FullDisks(monkeypatch)

    async def story():
        await hutch.until(lambda: hutch.captured > SINGLE[-1])
        await hutch.log.save(replace(frame_records(SINGLE), kind=Kind.ROWS))
        records = replace(frame_records(SINGLE), bulk=bytes(len(SINGLE)))
        records.rows["pixel_bytes"] = 1
        hutch.fill(0, 1, 2, 3)
        writer = hutch.writers[0]
        (batch,) = await writer._new_batches(writer._names[Kind.FRAMES], [[records]])
        await hutch.logs[0].append([batch.trimmed()])
        edge = (await hutch.last_result()).edge
        assert (edge.missing, edge.pixels.one) == (len(ABSENT), is_hit(SINGLE).sum())

    hutch.run(story)


def test_all_that_has_no_pixels_gets_its_second_copy_again(monkeypatch):
    hutch = FullDisks(monkeypatch)

    async def story():
        hutch.fill(0, 1, 2, 3)
        await hutch.until(lambda: hutch.captured > SINGLE[-1])
        rows = await hutch.writers[0].save([replace(frame_records(SINGLE), kind=Kind.ROWS)])
        hutch.world.power_loss("edge0")
        await hutch.last_result()
        held = [hutch.logs[place].batches for place in (1, 2, 3)]
        single = [batch for batch in BatchSet.union(held) if sum(batch in it for it in held) < 2]
        assert rows in BatchSet.union(held)
        assert {stream_kind(batch.stream) for batch in single} <= {Kind.FRAMES}

    hutch.run(story)


def test_many_batches_that_cannot_be_copied_are_counted_without_reading_their_pixels(monkeypatch):
    hutch = FullDisks(monkeypatch)
    hutch.indexing = False

    async def slow_fetch(*_, **__):
        await asyncio.sleep(60)

    async def story():
        await hutch.until(lambda: hutch.captured > SINGLE[-1])
        monkeypatch.setattr(LogClient, "fetch", slow_fetch)
        for frames in np.split(SINGLE, len(SINGLE)):
            await hutch.writers[0].keep([frame_records(frames)], apart=True)
        hutch.fill(0, 1, 2, 3)
        hutch.world.kill("edge0")
        hutch.world.start("edge0")
        edge = (await hutch.last_result()).edge
        assert (edge.missing, edge.coverage.included) == (len(ABSENT), edge.coverage.captured - len(ABSENT))

    hutch.run(story)
