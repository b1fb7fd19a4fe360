"""An edge node takes frames and outcomes back from the archive only if they are sound, and of this experiment."""

import asyncio
from contextlib import closing
from functools import partial

import numpy as np
import pytest

from beamloop.config.members import SIGNED_FORMAT
from beamloop.errors import Refused
from beamloop.model.records import CRYSTAL, OUTCOME, PEAK, ROW, BatchId, Kind, Records
from beamloop.net.calls import Caller, Done
from beamloop.net.experiment import Membership
from beamloop.storage import writer
from beamloop.storage.batch import Batch
from beamloop.storage.client import LogClient
from beamloop.storage.hits import FetchHits
from beamloop.storage.protocol import CopyBatches, CopyFromArchive, Fetched
from beamloop.storage.signatures import marked, short_signature
from tests.control.test_signed_control_log import EDGES, HUTCH, SigningBench
from tests.storage.site import Site


def hit(fs=50.0, n_peaks=1, cut=None):
    rows, peaks = np.zeros(1, ROW), np.zeros(1, PEAK)
    rows["n_peaks"], rows["flags"], peaks["fs"] = n_peaks, 1, fs
    return Records(Kind.FRAMES, 1, rows.view("u1")[:cut], peaks)


def outcome(status=2, reason=1):
    rows = np.zeros(1, OUTCOME)
    rows["status"], rows["reason"] = status, reason
    return Records(Kind.OUTCOMES, 1, rows, np.zeros(0, CRYSTAL))


CASES = {
    "a hit": (hit(), HUTCH, True),
    "an outcome": (outcome(), HUTCH, True),
    "a peak at NaN": (hit(fs=np.nan), HUTCH, False),
    "too few peaks": (hit(n_peaks=2), HUTCH, False),
    "a row that is cut short": (hit(cut=-1), HUTCH, False),
    "an unknown status": (outcome(status=9), HUTCH, False),
    "an unknown reason": (outcome(reason=7), HUTCH, False),
    "another experiment's hit": (hit(), Membership("", "last night's", b"the hutch's secret"), False),
    "the centre's hit": (hit(), Membership("", "ours", b"the centre's secret"), False),
}


@pytest.mark.parametrize("case", CASES)
def test_what_the_archive_gives_back_is_checked(case):
    bench, (records, opener, taken) = SigningBench(), CASES[case]
    batch = Batch.of(BatchId(marked(opener, records.kind), 0), [records], partial(short_signature, opener))

    async def story():
        with closing(Caller(bench.world.host("centre"), "edge0:1")) as caller:
            await caller.call(CopyFromArchive(), Done, *batch.parts(), timeout_s=1)
        assert (batch.header.id in bench.storages["edge0"].log.batches) == taken

    bench.run(story)


def test_frames_of_an_earlier_release_still_come_back(monkeypatch):
    bench = SigningBench(archives=2)
    monkeypatch.setattr(writer, "marked", lambda _, stream: stream)
    monkeypatch.setattr(writer, "short_signature", lambda *_: 0)

    async def story():
        batch = await bench.storages["edge0"].writer.save([hit()])
        await asyncio.sleep(2)
        monkeypatch.undo()
        await bench.restart(EDGES)
        await bench.restart(EDGES, wiped=True)
        assert sum(batch in it.log.batches for it in bench.storages.values()) == 2

    bench.run(story)


UNSIGNED = pytest.mark.xfail(strict=True, reason="Streams from before 0.4 have no signatures to ask for.")


@pytest.mark.parametrize("signed", [True, pytest.param(False, marks=UNSIGNED)])
def test_the_centre_cannot_add_frames_to_a_stream_that_it_knows(monkeypatch, signed):
    bench = SigningBench()
    if not signed:
        monkeypatch.setattr(writer, "marked", lambda _, stream: stream)
        monkeypatch.setattr(writer, "short_signature", lambda *_: 0)

    async def story():
        known = await bench.storages["edge0"].writer.save([hit()])
        batch = Batch.of(BatchId(known.stream, 10**6), [hit()])
        with closing(Caller(bench.world.host("centre"), "edge0:1")) as caller:
            await caller.call(CopyFromArchive(), Done, *batch.parts(), timeout_s=1)
        assert batch.header.id not in bench.storages["edge0"].log.batches

    bench.run(story)


def test_after_a_change_of_secret_true_frames_come_back_and_made_up_ones_do_not(monkeypatch):
    bench, before = SigningBench(), Membership("", HUTCH.experiment, b"the earlier secret")
    stream = marked(before, Kind.FRAMES)
    held, lost = (Batch.of(BatchId(stream, it), [hit()], partial(short_signature, before)) for it in range(2))
    made_up = Batch.of(BatchId(stream, 2), [hit()])
    kept = property(lambda _: [b"the earlier secret"], lambda *_: None)
    monkeypatch.setattr(Membership, "earlier_secrets", kept, raising=False)

    async def story():
        with closing(Caller(bench.world.host("centre"), "edge0:1")) as caller:
            await caller.call(CopyBatches(), Done, *held.parts(), timeout_s=1)
        await bench.restart(EDGES)
        with closing(Caller(bench.world.host("centre"), "edge0:1")) as caller:
            await caller.call(CopyFromArchive(), Done, *lost.parts(), *made_up.parts(), timeout_s=1)
        taken = bench.storages["edge0"].log.batches
        assert [it.header.id in taken for it in (held, lost, made_up)] == [True, True, False]

    bench.run(story)


@pytest.mark.parametrize("fs", [50.0, 60.0], ids=["as it was", "with another peak"])
def test_a_signature_holds_only_for_what_was_signed(fs):
    bench, name = SigningBench(), BatchId(marked(HUTCH, Kind.FRAMES), 0)
    signature = Batch.of(name, [hit()], partial(short_signature, HUTCH)).header.signature
    batch = Batch.of(name, [hit(fs)], lambda *_: signature).trimmed()

    async def story():
        with closing(Caller(bench.world.host("centre"), "edge0:1")) as caller:
            await caller.call(CopyFromArchive(), Done, *batch.parts(), timeout_s=1)
        assert (name in bench.storages["edge0"].log.batches) == (fs == 50.0)

    bench.run(story)


def test_the_archive_gives_a_worker_only_the_frames_of_its_jobs():
    site = Site(archives=2)

    async def story():
        await site.start()
        with closing(LogClient(site.world.host("saver"), site.cluster.nodes("edge"))) as log:
            batch, other = await log.save(hit()), await log.save(hit())
        await asyncio.sleep(3)
        archive = site.world.hosts[site.archives[0].name].membership
        broker, worker = (Membership("", archive.experiment) for _ in range(2))
        archive.centre_secret = broker.centre_secret = b"the centre's secret"
        with closing(Caller(site.world.host("worker"), site.archives[0].address)) as caller:
            await caller.call(FetchHits(batch, [0]), Fetched, timeout_s=1)  # As release 0.7 asks.
            site.world.hosts[site.edges[0].name].membership.members.raise_format(SIGNED_FORMAT)
            await asyncio.sleep(3)
            await caller.call(FetchHits(batch, [0], broker.ticket(batch, [0])), Fetched, timeout_s=1)
            for ticket in worker.ticket(batch, [0]), broker.ticket(other, [0]), broker.ticket(batch, [1]):
                with pytest.raises(Refused, match="No broker"):
                    await caller.call(FetchHits(batch, [0], ticket), Fetched, timeout_s=1)

    site.world.run(story())
