"""Runs `beamloop try` again and again, and interrupts it in each way that the manual lists."""

import asyncio
import itertools
import os
import signal
import time
from subprocess import DEVNULL

from audit.site import BEAMLOOP

INTERRUPTIONS = [
    "ctrl-c",
    "killed",
    "suspended",
    "api killed",
    "api paused",
    "arm",
    "stop",
    "command",
    "turn",
    "none",
]
MAX_MOVES, MAX_S = 24, 25
BEGIN_S, END_S, QUIET_S = 20, 45, 1.5


class Trials:
    def __init__(self, rng, session):
        self._rng, self._session = rng, session
        self.log = []

    async def play(self):
        """Each interruption at least once."""
        session, order = self._session, self._rng.sample(INTERRUPTIONS, len(INTERRUPTIONS))
        session.motors.fate = "exact"
        for how in itertools.cycle(order):
            if not session.harassing and len(self.log) >= len(order):
                return
            await session.clients.await_rest()
            await self._try(how)

    async def _try(self, how):
        session, began_t = self._session, time.monotonic()
        old = session.motors.values(began_t)["jet_um"]
        # On the other side of zero, so that the yield differs threefold.
        new = round(self._rng.uniform(5, 60), 1) * (1 if old < 0 else -1)
        entry = {"how": how, "t": began_t, "old": old, "new": new, "max_moves": MAX_MOVES, "trial": None}
        limits = ["--max-moves", str(MAX_MOVES), "--max-seconds", str(MAX_S)]
        entry["quick"] = len(self.log) // len(INTERRUPTIONS) % 2 == 1  # Every second round.
        limits += ["--quick"] * entry["quick"]
        with (session.cluster.folder / "trials.log").open("ab") as log:
            process = await asyncio.create_subprocess_exec(
                *(*BEAMLOOP, "try", f"jet_um={new}", "--url", ",".join(session.cluster.origins), *limits),
                stdin=DEVNULL,
                stdout=log,
                stderr=log,
                # A shell starts a background job with SIGINT ignored, and its children would inherit that.
                preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL),
            )
        try:
            if moves := await self._await_moves(began_t, self._rng.randint(1, 3), process):
                name = moves[0]["id"].removeprefix("try-").rpartition("-")[0]
                await asyncio.sleep(self._rng.uniform(0, 0.8))
                entry["struck_t"] = time.monotonic()
                await self._interrupt(how, process)
                entry["done_t"] = time.monotonic()
                entry["trial"] = await self._await_end(name)
                entry["ended_t"] = time.monotonic()
                await asyncio.sleep(QUIET_S)
            await asyncio.wait([asyncio.create_task(process.wait())], timeout=10)
        finally:
            entry["code"] = process.returncode
            if process.returncode is None:
                process.kill()
        entry |= {"moves": self._moves(began_t), "left": session.motors.values(time.monotonic())["jet_um"]}
        self.log.append(entry)
        session.clients.adopt(entry["moves"], began_t)

    def _moves(self, began_t):
        return [
            each
            for each in self._session.motors.told
            if each["t"] > began_t and each["id"].startswith("try-")
        ]

    async def _await_moves(self, began_t, count, process):
        while (
            len(self._moves(began_t)) < count
            and process.returncode is None
            and time.monotonic() < began_t + BEGIN_S
        ):
            await asyncio.sleep(0.02)
        return self._moves(began_t)

    async def _await_end(self, name):
        end_t, trial = time.monotonic() + END_S, None
        while time.monotonic() < end_t and not (trial and trial["state"] == "ended"):
            await asyncio.sleep(0.1)
            trial = await self._session.clients.get(f"/trials/{name}")
        return trial

    async def _interrupt(self, how, process):
        session = self._session
        if process.returncode is not None:
            return
        if how in ("ctrl-c", "killed"):
            os.kill(process.pid, signal.SIGINT if how == "ctrl-c" else signal.SIGKILL)
        elif how == "suspended":
            os.kill(process.pid, signal.SIGSTOP)
            await asyncio.sleep(5)
            os.kill(process.pid, signal.SIGCONT)
        elif how == "api killed":
            await session.faults.interrupt("kill", "api", 1)
        elif how == "api paused":
            await session.faults.interrupt("pause", "api0", 6)
        elif how == "arm":
            session.counter.arm()
        elif how == "stop":
            await session.clients.halt(session.cluster.connect)
        elif how == "command":
            await session.clients.order(step={"valve": 1})
        elif how == "turn":
            session.motors.touch("valve", "turn", 0.1)
