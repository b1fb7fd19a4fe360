"""The compute centre can give the control log back, but cannot add to it."""

import asyncio
from contextlib import closing

import pytest

from beamloop.control.epoch_map import EpochMap
from beamloop.control.log.control_log import Entry, as_records
from beamloop.control.log.watermarks import WatermarkReplica
from beamloop.model.records import BatchId, Kind
from beamloop.net.calls import Caller, Done
from beamloop.net.experiment import Membership
from beamloop.net.trust.ranks import Trust, least_rank
from beamloop.storage import writer
from beamloop.storage.batch import Batch
from beamloop.storage.endorsing import VOUCHING_FILE
from beamloop.storage.protocol import CopyBatches, CopyFromArchive
from beamloop.storage.service import Storage
from beamloop.storage.signatures import signed
from tests.control.bench import Bench
from tests.control.stores import patiently

EDGES, CONTROL = ("edge0", "edge1", "edge2"), ("store0", "agent0", "agent1")
HUTCH = Membership("", "ours", b"the hutch's secret")


class SigningBench(Bench):
    def __init__(self, **options):
        super().__init__(**options)
        self.secret, self.storages = b"the hutch's secret", {}

    async def edge(self, host, cluster, node):
        host.membership = Membership("", "ours", self.secret)
        self.storages[node.name] = storage = Storage(host, node, cluster.nodes("edge"))
        WatermarkReplica(host, storage.router)
        await storage.run()

    async def restart(self, names, wiped=False):
        for name in names:
            self.world.wipe(name) if wiped else self.world.kill(name)
            self.world.start(name)
        await asyncio.sleep(10)

    async def stored_epochs(self):
        stored = EpochMap()
        stored.apply(await patiently(lambda: self.store.scan("map/")), None)
        return stored.epochs


def test_only_the_hutch_can_copy_batches_past_the_check():
    assert (least_rank(CopyBatches), least_rank(CopyFromArchive)) == (Trust.HUTCH, Trust.CENTRE)


@pytest.mark.parametrize(
    ("signer", "sent_as", "taken"),
    [
        (HUTCH, 0, True),
        (None, 0, False),
        (Membership("", "ours", b"the centre's secret"), 0, False),
        (Membership("", "last night's", b"the hutch's secret"), 0, False),
        (HUTCH, 1, False),
    ],
    ids=["the hutch's", "unsigned", "the centre's", "another experiment's", "under another id"],
)
def test_a_lost_store_takes_only_entries_that_the_hutch_signed(signer, sent_as, taken):
    bench = SigningBench()

    async def story():
        await asyncio.sleep(1)
        following = int(await bench.store.get("agent/sequence")) + 1
        writes = {"added": b"1", "agent/sequence": b"%d" % following}
        records = as_records(
            Entry(99, following, following, writes, int(await bench.store.get("agent/opened")))
        )
        if signer:
            records = signed(signer, BatchId(Kind.CONTROL_LOG, 0), records)
        parts = Batch.of(BatchId(Kind.CONTROL_LOG, sent_as), [records]).parts()
        with closing(Caller(bench.world.host("centre"), "edge0:1")) as caller:
            await caller.call(CopyFromArchive(), Done, *parts, timeout_s=1)
        await bench.restart(CONTROL, wiped=True)
        assert bool(await patiently(lambda: bench.store.get("added"))) == taken

    bench.run(story)


@pytest.mark.parametrize("case", ["unsigned", "another secret", "unsigned, and lost before the upgrade"])
def test_history_without_a_valid_signature_still_comes_back_from_the_archive(case, monkeypatch):
    bench = SigningBench(archives=2)
    if case != "another secret":
        monkeypatch.setattr(writer, "signed", lambda _, __, records: records)

    async def story():
        await bench.steering.submit(command := bench.command(set={"jet_um": 1.0}))
        await bench.settled(command.epoch)
        await asyncio.sleep(2)
        epochs = list(bench.map.epochs)
        monkeypatch.undo()
        bench.secret = b"a new secret"
        await bench.restart(EDGES, wiped="lost" in case)
        if "lost" in case:
            await asyncio.sleep(10)
            assert any(alarm.startswith("witness:") for alarm in bench.storages["edge0"].alarms())
            bench.world.disks["edge0"].replace(VOUCHING_FILE)
            await asyncio.sleep(10)
            assert VOUCHING_FILE not in bench.world.disks["edge0"].files
        await bench.restart(EDGES, wiped=True)
        await bench.restart(CONTROL, wiped=True)
        assert await bench.stored_epochs() == epochs
        assert (await bench.steering.submit(command)).order == 1

    bench.run(story)
