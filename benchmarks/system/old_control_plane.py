"""What the age of an experiment costs the agents and the control store, on real processes.

    python -m benchmarks.system.old_control_plane --store etcd --epochs 216000

After one real move the agents are stopped, and the history of a hold is made up from that move: in the edge nodes'
control log, and in the store, where the agent's own code packs it. The agents then read the log once, as they would
have done along the way. Every figure is taken after that, and the made-up epochs and a duplicate command are checked.
"""

import argparse
import asyncio
import random
import secrets
import tempfile
import time
from contextlib import closing, suppress
from pathlib import Path

import msgspec
from msgspec.structs import replace

from beamloop.control.agent.packing import Packer
from beamloop.control.agent.state import HEAD_KEY, decode_head
from beamloop.control.epoch_map import PREFIX, EpochMap, map_writes
from beamloop.control.instrument import serve_counter, serve_knobs
from beamloop.control.log.contents import SEQUENCE_KEY
from beamloop.control.log.control_log import ControlLog, as_records
from beamloop.control.log.forgotten import FILE_NAME
from beamloop.control.steering import Steering, command_key, read_decision
from beamloop.control.store import open_store
from beamloop.deploy.supervisor import Supervisor
from beamloop.errors import Unreachable
from beamloop.model.commands import Command
from beamloop.net.access import folder_of
from beamloop.net.calls import Router
from beamloop.net.real import RealHost
from beamloop.storage.client import LogClient
from benchmarks.system.control_plane import RATE_HZ, Instrument, lose, make_cluster, until

MOVES_A_COMMIT, COMMITS_A_PACKING = 35, 10


class RecordedInstrument(Instrument):
    """No frame is saved here, and only a recorded series is counted all the same."""

    def series(self):
        return [replace(series, recorded=True) for series in super().series()]


async def patiently(call, *arguments):
    while True:
        with suppress(Unreachable):
            return await call(*arguments)
        await asyncio.sleep(0.1)


class Forger:
    """Goes on where the stopped agent has left off, with three entries a move as it would."""

    def __init__(self, store, log, last, known, head, decision):
        self.store, self.log, self.last, self.known, self.head = store, log, last, known, head
        self.decision, self.transition, self.mark = decision, known.epochs[-2], known.watermark
        self.first_decision = None

    async def commit(self, writes):
        await patiently(self.store.commit, {}, writes)

    def move(self):
        before, name = self.known.current, secrets.token_hex(8)
        setting = {"jet_um": random.uniform(-9, 9)}
        moved = self.mark.frame + random.randrange(15_000, 18_000)
        settled = moved + random.randrange(2_000, 5_000)
        transition, steady = (
            replace(
                like,
                number=before.number + offset,
                first_frame=first,
                end_frame=end,
                setting=setting,
                cause=name,
                frame_times=((first, round(1.79e9 + first / RATE_HZ + random.gauss(0, 0.002), 3)),),
            )
            for offset, like, first, end in ((1, self.transition, moved, settled), (2, before, settled, None))
        )
        self.mark = replace(self.mark, frame=settled, captured=settled, beat=self.mark.beat + 1)
        self.head.decisions, self.head.order = self.head.decisions + 1, self.head.order + 1
        self.head.setting = self.head.readback = setting
        decision = replace(
            self.decision,
            number=self.head.decisions,
            command=Command(name, before.number, setting),
            reply=replace(self.decision.reply, id=name, order=self.head.order),
            targets=setting,
        )
        self.first_decision = self.first_decision or decision
        common = {HEAD_KEY: msgspec.json.encode(self.head), command_key(name): msgspec.json.encode(decision)}
        for epochs in ([], [replace(before, end_frame=moved), transition], [transition, steady]):
            sequence = self.last.sequence + 1
            writes = common | map_writes(epochs, self.mark) | {SEQUENCE_KEY: b"%d" % sequence}
            self.known.apply(map_writes(epochs, self.mark), None)
            self.last = replace(self.last, sequence=sequence, writes=writes)
            yield self.last

    async def forge(self, epochs):
        packer = Packer(self.store, self, self.known, self.head)
        while len(self.known.epochs) < epochs:
            for _ in range(COMMITS_A_PACKING):
                entries = [entry for _ in range(MOVES_A_COMMIT) for entry in self.move()]
                await asyncio.gather(*(patiently(self.log.save, as_records(entry)) for entry in entries))
                await self.commit({key: value for entry in entries for key, value in entry.writes.items()})
            await patiently(packer.pack)


def resident_mb(pid):
    status = Path(f"/proc/{pid}/status").read_text()
    return int(status.partition("VmRSS:")[2].split()[0]) / 1000


async def make_history(host, cluster, store, instrument, epochs):
    """Returns the first made-up decision."""
    edges, known = cluster.nodes("edge"), EpochMap()
    known.apply(await store.scan(PREFIX), None)
    with closing(ControlLog(host, edges)) as control_log, closing(LogClient(host, edges)) as log:
        last = (await control_log.gather())[0].last
        head, decision = decode_head(await store.get(HEAD_KEY)), await read_decision(store, "first")
        forger = Forger(store, log, last, known, head, decision)
        await forger.forge(epochs)
    instrument.position = known.current.setting["jet_um"]
    instrument.armed_at = min(instrument.armed_at, time.monotonic() - forger.mark.frame / RATE_HZ)
    return forger.first_decision


async def restart_all(supervisor, nodes, instrument, epochs):
    """Returns the time until the watermark is fresh again."""
    await asyncio.gather(*(supervisor.stop(node.name, kill=True) for node in nodes))
    await asyncio.sleep(1)
    began = time.monotonic()
    supervisor.start_all(nodes)
    while time.monotonic() - instrument.time_of(epochs.watermark.frame) > 0.3:
        await asyncio.sleep(0.01)
    return time.monotonic() - began


async def move(steering, epochs, name):
    before = epochs.current.number
    reply = await steering.submit(
        Command(name, before, {"jet_um": random.uniform(-9, 9)}, across_series=True)
    )
    assert reply.status == "accepted", reply
    await until(epochs, lambda now: now.number > before + 1 and now.kind == "steady")


async def measure(folder, options):
    cluster, instrument = make_cluster(folder, options.store), RecordedInstrument()
    router, host, epochs = Router(), RealHost("benchmark"), EpochMap()
    serve_counter(router, instrument.series, instrument.assign)
    serve_knobs(router, instrument)
    agents = cluster.nodes("agent")
    nodes = cluster.nodes("store") + agents + cluster.nodes("edge")
    async with (
        host.listen(cluster.instrument.counter, router),
        Supervisor(folder / "cluster.toml") as supervisor,
    ):
        supervisor.start_all(nodes)
        await supervisor.wait_ready()
        with closing(open_store(host, cluster)) as store, closing(Steering(host, cluster)) as steering:
            following = asyncio.create_task(epochs.follow(host, store))
            await until(epochs, lambda now: now.kind == "steady")
            await move(steering, epochs, "first")
            await asyncio.gather(*(supervisor.stop(node.name, kill=True) for node in agents))
            old = await make_history(host, cluster, store, instrument, options.epochs)
            began = time.monotonic()
            supervisor.start_all(agents)
            while not all((folder_of(supervisor.cluster, node.name) / FILE_NAME).exists() for node in agents):
                await asyncio.sleep(0.1)
            print(
                f"{len(epochs.epochs):,} epochs. New agents read the log in {time.monotonic() - began:.1f} s"
            )
            for _ in range(options.repeats):
                print(
                    f"restart of everything: {await restart_all(supervisor, nodes, instrument, epochs):.2f} s"
                )
                await supervisor.wait_ready()
                await asyncio.sleep(2)
                oldest_s = await lose(supervisor, "agent", "kill", instrument, epochs)
                print(f"agent killed, oldest watermark: {oldest_s:.2f} s")
                await move(steering, epochs, secrets.token_hex(8))
            assert await steering.submit(old.command) == old.reply
            assert epochs.epochs[old.command.epoch + 2].setting == old.targets
            await asyncio.sleep(12)
            print(
                "MB:",
                *(f"{node.name} {resident_mb(supervisor.processes[node.name].pid):.0f}" for node in nodes),
            )
            entries = await patiently(store.scan, "")
            files = [
                file.stat().st_size
                for file in folder_of(supervisor.cluster, nodes[0].name).rglob("*")
                if file.name == "db"
            ]
            print(f"store: {len(entries):,} keys, {sum(map(len, entries.values())) / 1e6:.1f} MB")
            print(f"etcd's file: {sum(files) / 1e6:.0f} MB")
            following.cancel()
        assert not supervisor.crashes, supervisor.crashes


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--store", choices=["sqlite", "etcd"], default="etcd")
    parser.add_argument("--epochs", type=int, default=216_000)
    parser.add_argument("--repeats", type=int, default=3)
    with tempfile.TemporaryDirectory() as scratch:
        asyncio.run(measure(Path(scratch), parser.parse_args()))
