"""Overlapping faults. At most one edge or archive disk is harmed between repairs, since no more is promised."""

import asyncio
import math
import shutil
import signal
import threading
import time
from pathlib import Path

from audit.strangers import OTHER_FILE

DISK_FAULTS = ("wipe", "rollback", "rot")
SHORTAGES = (
    "narrow",
    "slow",
)  # Only plans have them. A node is not away in one, and other faults may strike it.
KINDS = ("kill", "kill", "pause", "pause", "wipe", "rollback", "rot", "fail")
ROLES = (
    "edge",
    "edge",
    "edge",
    "store",
    "store",
    "agent",
    "agent",
    "ledger",
    "ledger",
    "api",
    "archive",
    "broker",
)


def _sockets(folder, names):
    return [name for name in names if Path(folder, name).is_socket()]


def keep_copy(folder, old):
    shutil.rmtree(old, ignore_errors=True)
    if folder.exists():
        shutil.copytree(folder, old, ignore=_sockets)


def harm_folder(kind, folder, old, rng):
    if kind == "rot":
        for path in [path for path in folder.rglob("*") if path.is_file() and path.stat().st_size]:
            with path.open("r+b") as file:
                file.seek(rng.randrange(path.stat().st_size))
                file.write(rng.randbytes(8))
    else:
        shutil.rmtree(folder, ignore_errors=True)
        if kind == "rollback" and old.exists():
            shutil.copytree(old, folder)


class OutsideFaults:
    """Leaves the faults to someone else, and `beamloop up` starts again what ends."""

    calm = False

    def __init__(self, rng, cluster, clients):
        self._rng, self._cluster, self._clients = rng, cluster, clients
        self.log, self.skipped = [], []

    async def run(self, options):
        print(f"Under load at {time.time():.1f}. Faults may come for {options.seconds:.0f} s.", flush=True)
        await asyncio.sleep(options.seconds)

    async def supervise(self):
        pass

    async def interrupt(self, kind, role, seconds):
        pass

    async def repaired(self):
        """What the manual tells an operator to wait for before taking the next disk away."""
        nodes = [
            node
            for node in await self._clients.get("/nodes", 3) or []
            if node["role"] in ("edge", "archive") and node["state"] != "retired"
        ]
        return bool(nodes) and all(node["gauges"].get("single_copy_batches") == 0 for node in nodes)


class Faults(OutsideFaults):
    def __init__(self, rng, cluster, clients):
        super().__init__(rng, cluster, clients)
        # Strikes come from the gateway's thread.
        self._busy, self._lock = set(), threading.Lock()
        self._repairing = False

    async def run(self, options):
        self.calm = options.plan == "" and not options.changes
        if not self.calm:
            await self.keep_copies()
        if options.plan is None:
            await self.at_random(options.seconds, options.gap_s)
        else:
            await self.as_planned(options.seconds, options.plan)

    def old(self, name):
        return self._cluster.folder / "old" / name

    def _keep_copy(self, name):
        keep_copy(self._cluster.data(name), self.old(name))

    async def keep_copies(self):
        """Takes the disk images that a rollback goes back to, each while its node stands still."""
        for name in self._cluster.named("edge", "archive", "store", "ledger", "agent"):
            self._cluster.signal(name, signal.SIGSTOP)
            await asyncio.sleep(0.01)
            await asyncio.to_thread(self._keep_copy, name)
            self._cluster.signal(name, signal.SIGCONT)

    def _harm_disk(self, kind, name):
        if kind == "kill":
            self._keep_copy(name)
        else:
            harm_folder(kind, self._cluster.data(name), self.old(name), self._rng)

    async def inflict(self, kind, names, seconds):
        cluster = self._cluster
        self._busy.update(names)
        for name in names:
            if kind == "fail":
                cluster.allow_writes(name, False)
            else:
                cluster.signal(name, signal.SIGSTOP if kind == "pause" else signal.SIGKILL)
        entry = {"kind": kind, "names": names, "t": time.monotonic()}
        self.log.append(entry)
        if kind == "swap":
            await self._swap(names, seconds)
            seconds = 0
        elif kind not in ("pause", "fail"):
            for name in names:
                await asyncio.to_thread(cluster.kill, name)
            await asyncio.sleep(0.1)
            for name in names:
                await asyncio.to_thread(self._harm_disk, kind, name)
        await asyncio.sleep(seconds)
        entry["until_t"] = time.monotonic()
        for name in names:
            if kind == "fail":
                cluster.allow_writes(name, True)
            elif kind == "pause":
                cluster.signal(name, signal.SIGCONT)
            else:
                cluster.start(name)
        with self._lock:
            self._busy.difference_update(names)

    async def _limit(self, kind, names, seconds):
        self.log.append(entry := {"kind": kind, "names": names, "t": time.monotonic()})
        for limited in True, False:
            for name in names:
                await asyncio.to_thread(self._cluster.limit, kind, name, limited)
            await asyncio.sleep(seconds * limited)
        entry["until_t"] = time.monotonic()

    async def _swap(self, names, seconds):
        """Nodes of the other experiment take these nodes' ports."""
        for name in names:
            await asyncio.to_thread(self._cluster.kill, name)
            self._cluster.start(name, self._cluster.folder / OTHER_FILE)
        await asyncio.sleep(seconds)
        for name in names:
            await asyncio.to_thread(self._cluster.kill, name)

    def _claim(self, names):
        """Those that no other fault holds."""
        with self._lock:
            free = [name for name in names if name not in self._busy]
            self._busy.update(free)
        return free

    async def interrupt(self, kind, role, seconds):
        """Of a whole role, or of the one node of that name."""
        if names := self._claim(self._cluster.named(role) or [role]):
            await self.inflict(kind, names, seconds)

    async def switch_off(self, name):
        """For good, as far as the other faults and the checks of the disks are concerned."""
        while not self._claim([name]):
            await asyncio.sleep(0.05)
        del self._cluster.roles[name]
        self._cluster.retired.add(name)
        await asyncio.to_thread(self._cluster.kill, name)
        self.log.append({"kind": "off", "names": [name], "t": time.monotonic(), "until_t": math.inf})
        self._busy.discard(name)

    def switch_on(self, name, in_service):
        cluster = self._cluster
        for entry in self.log:
            if entry["names"] == [name] and entry["kind"] == "off":
                entry["until_t"] = min(entry["until_t"], time.monotonic())
        if name not in cluster.processes:
            cluster.start(name)
        if in_service:
            cluster.roles[name] = cluster.nodes[name]["role"]
            cluster.retired.discard(name)

    async def _lose_disk(self, kind, names, seconds):
        await self.inflict(kind, names, seconds)
        # Rot is found only by the scrub, and no gauge says when that has been round, so it is a run's last disk fault.
        while kind != "rot" and self._repairing:
            await asyncio.sleep(0.5)
            self._repairing = not await self.repaired()

    def _draw(self):
        rng, cluster = self._rng, self._cluster
        kind, fate = rng.choice(KINDS), rng.random()
        if fate < 0.03:
            return "kill", list(cluster.roles)
        if fate < 0.1:
            return kind, cluster.named("store", *rng.sample(["ledger", "agent", "api"], rng.randint(0, 3)))
        role = rng.choice([*ROLES, "worker"])
        if role in ("edge", "archive") and kind in DISK_FAULTS:
            return "kill" if self._repairing else kind, [rng.choice(cluster.named(role))]
        return kind, rng.sample(cluster.named(role), min(len(cluster.named(role)), rng.choice([1, 1, 1, 2])))

    async def at_random(self, seconds, gap_s):
        end, tasks = time.monotonic() + seconds, []
        while time.monotonic() < end:
            await asyncio.sleep(self._rng.expovariate(1 / gap_s))
            kind, names = self._draw()
            if names := self._claim(names):
                loses = kind in DISK_FAULTS and self._cluster.roles[names[0]] in ("edge", "archive")
                self._repairing |= loses
                action = self._lose_disk if loses else self.inflict
                tasks.append(
                    asyncio.create_task(action(kind, names, self._rng.choice([0.1, 0.7, 1.5, 3.0, 7.0])))
                )
        while self._busy:
            await asyncio.sleep(0.1)
        self._repairing = False
        await asyncio.gather(*tasks)

    async def as_planned(self, seconds, plan):
        async def step(text):
            at_s, kind, names, lasting_s = text.split(":")
            await asyncio.sleep(float(at_s))
            names = "+".join(self._cluster.named(names)) or names  # A role stands for all its nodes.
            # A retirement may have ended sooner than the plan expected, and its node is then off already.
            off = self._cluster.retired - self._cluster.processes.keys()
            if skipped := [name for name in names.split("+") if name in off]:
                self.skipped.append(f"{kind} of {'+'.join(skipped)} at {at_s} s")
            if running := [name for name in names.split("+") if name not in off]:
                await (self._limit if kind in SHORTAGES else self.inflict)(kind, running, float(lasting_s))

        await asyncio.gather(asyncio.sleep(seconds), *map(step, filter(None, plan.split(","))))

    async def supervise(self):
        """Starts again, as `beamloop up` would, a node that ended by itself."""
        while True:
            await asyncio.sleep(0.5)
            with self._lock:
                for name, process in list(self._cluster.processes.items()):
                    if name not in self._busy and process.poll() is not None:
                        now = time.monotonic()
                        self.log.append({"kind": "ended", "names": [name], "t": now, "until_t": now})
                        self._cluster.kill(name)
                        self._cluster.start(name)
