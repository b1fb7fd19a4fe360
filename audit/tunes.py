"""Starts tunes over HTTP, always against rivals, and ends or disturbs them in each way that the manual lists."""

import asyncio
import contextlib
import itertools
import time

from audit.detector import PEAK_UM

# Nothing disturbs these. `flat` has no peak in its range.
ALONE = ("find", "flat")
# Each ends a hold. With `+api` or `+agent`, those processes are killed straight afterwards.
ENDINGS = ("stop", "command", "rejected", "turn", "cancel", "wipe")
# A hold outlasts all of these. `slow` is at its limit of moves meanwhile, which each successor must know.
HOLDS = {"busy": 60, "slow": 12}
FAILOVERS = [
    ("kill", "api", 0.5),
    ("kill", "agent", 0.5),
    ("pause", "api0", 6),
    ("pause", "api1", 6),
    ("pause", "agent0", 2),
    ("kill", "ledger", 0.5),
    ("kill", "store", 0.5),
    None,  # A new series.
]
BEGIN_S, END_S, QUIET_S = 20, 45, 2.0


class Tunes:
    def __init__(self, rng, session):
        self._rng, self._session, self._clients = rng, session, session.clients
        self._ids = itertools.count()
        self.log = []

    async def play(self, hows):
        session = self._session
        session.motors.fate = "exact"
        for how in hows:
            # At times outside the range, to which only going back may lead.
            start_um = PEAK_UM + self._rng.choice([-1, 1]) * self._rng.choice([12.0, 20.0, 45.0])
            await self._clients.await_rest()
            await self._clients.order(set={"jet_um": start_um})
            await self._clients.await_rest()
            began_t = time.monotonic()
            await self._tune(how)
            moves = (it for it in session.motors.told if it["t"] > began_t and it["id"].startswith("try-"))
            self._clients.adopt(moves, began_t)

    def _request(self, how):
        middle_um = 150 if how == "flat" else PEAK_UM + self._rng.randint(-8, 8)
        return {
            "id": f"tune-{next(self._ids)}",
            "epoch": self._clients.newest["epoch"],
            "tune": {"jet_um": [middle_um - 30, middle_um + 30]},
            "hold": how not in ALONE,
            "moves_a_minute": HOLDS.get(how, 60),
            "max_seconds": 10 if how == "flat" else 60,
        }

    async def _start(self, how):
        """The log's entry, if the tune began."""
        began_t, request = time.monotonic(), self._request(how)
        if not await self._clients.send("/trials", request):
            return None
        old = self._session.motors.values(began_t)["jet_um"]
        self.log.append(entry := {"how": how, "t": began_t, "request": request, "old": old, "seen": []})
        entry["begun_t"] = time.monotonic()
        return entry

    async def _tune(self, how):
        for _ in range(5):
            if entries := [it for it in await asyncio.gather(*map(self._start, [how] * 3)) if it]:
                break
            await self._clients.await_rest()
        else:
            self.log.append({"how": how, "t": time.monotonic(), "request": self._request(how), "seen": []})
            return
        async with asyncio.TaskGroup() as group:
            watching = [group.create_task(self._watch(entry)) for entry in entries]
            await self._disturb(how, entries[0])
            await asyncio.wait(watching, timeout=END_S + 60 * (how in ALONE))
            for task in watching:
                task.cancel()
        await asyncio.sleep(QUIET_S)
        for entry in entries:
            entry["left"] = self._session.motors.values(time.monotonic())["jet_um"]

    async def _watch(self, entry):
        while "ended_t" not in entry:
            asked_t = time.monotonic()
            if tune := await self._clients.get(f"/trials/{entry['request']['id']}"):
                entry["seen"].append({"asked_t": asked_t, "got_t": time.monotonic(), "state": tune["state"]})
                entry["tune"] = tune
                if tune["state"] == "ended":
                    entry["ended_t"] = time.monotonic()
            await asyncio.sleep(0.1)

    async def _await_moves(self, entry, count, within_s):
        began_t, prefix = time.monotonic(), f"try-{entry['request']['id']}-"
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(within_s):
                told = self._session.motors.told
                while sum(it["t"] > began_t and it["id"].startswith(prefix) for it in told) < count:
                    if "ended_t" in entry:
                        return
                    await asyncio.sleep(0.02)
        await asyncio.sleep(self._rng.uniform(0, 0.8))

    async def _disturb(self, how, entry):
        session, clients = self._session, self._clients
        await self._await_moves(entry, self._rng.randint(1, 3) if how != "slow" else 8, BEGIN_S)
        if how in HOLDS:
            await self._fail_over(entry)
        ending, _, victims = how.partition("+")
        entry["struck_t"] = time.monotonic()
        if ending == "stop" or how in HOLDS:
            await clients.halt(session.cluster.connect)
        elif ending in ("command", "rejected"):
            await clients.order(step={"valve": 1 if ending == "command" else 10**6})
        elif ending == "turn":
            session.motors.touch("valve", "turn", 0.1)
        elif ending == "cancel":
            for _ in range(10 * END_S):
                if await clients.send(f"/trials/{entry['request']['id']}/cancel", {}):
                    break
                await asyncio.sleep(0.1)
        elif ending == "wipe":
            await session.faults.interrupt("wipe", "store", 0.1)
        entry["done_t"] = time.monotonic()
        if victims:
            await session.faults.interrupt("kill", victims, 0.1)

    async def _fail_over(self, entry):
        is_slow = entry["how"] == "slow"
        for fault in self._rng.sample(FAILOVERS, len(FAILOVERS)):
            if fault:
                await self._session.faults.interrupt(*fault)
            else:
                self._session.counter.arm()
            await self._clients.await_rest()
            if rival := await self._start("rival"):
                await self._clients.send(f"/trials/{rival['request']['id']}/cancel", {})
            await self._await_moves(entry, 1, 3 if is_slow else 10)
        entry["healed_t"] = time.monotonic()
        await self._await_moves(entry, 3, 75)
