"""Scenes that hide one motion of the valve among other events. Each ends in quiet, so a missed lag shows."""

import asyncio
import contextlib
import fcntl
import shutil
import signal
import time

from audit.site import MASK

# What keeps the agent from seeing or acting while a scene plays: a fault of a whole role, or of the gateway.
VEILS = [
    "none",
    "none",
    "pause:agent",
    "pause:agent",
    "pause:store",
    "pause:edge",
    "kill:agent",
    "freeze",
    "restart",
]
MOTIONS = ["nudge", "nudge", "nudge", "swing", "turn"]
FATES = ["refused", "stuck", "stall"]
COVERS = ["turn", "turn", "nudge", "step", "step", "stay", *FATES, "stop", "retune", "person", "arm"]
DRIVE_S, FAULT_S = 5.0, 0.5


class Scenes:
    def __init__(self, rng, session):
        self._rng, self._session = rng, session
        self.log, self.unreadable = [], []

    def _draw(self):
        rng = self._rng
        veil, *script = rng.choice(self._session.options.scenes or VEILS).split("/")
        if script:
            events = [(float(gap_s), event) for step in script[1:] for gap_s, event in [step.split("=")]]
            return {"veil": veil, "veil_s": float(script[0]), "events": events}
        events = [f"valve-{rng.choice(MOTIONS)}", *rng.choices(COVERS, k=rng.choice([1, 1, 2, 3]))]
        rng.shuffle(events)
        gaps_s = [rng.uniform(0, 0.03), *(rng.uniform(0, rng.choice([0.1, 0.2, 0.4])) for _ in events[1:])]
        return {
            "veil": veil,
            "veil_s": sum(gaps_s) + rng.choice([0.02, 0.05, 0.3]),
            "events": list(zip(gaps_s, events, strict=True)),
        }

    def _act(self, event, group):
        rng, session = self._rng, self._session
        orders = {
            "step": {"step": {"jet_um": rng.choice([-30, 30])}},
            **{fate: {"step": {"jet_um": 1}} for fate in FATES},
            "stay": {"step": {"jet_um": 0}},
            "stop": {"stop": True},
            "retune": {"set": {"min_peaks": rng.choice([10, 14, 16])}},
            "mask": {"set": {"mask": MASK, "min_peaks": rng.choice([10, 14, 16])}},
            "unmask": {"set": {"mask": "none"}},
        }
        if event in (*FATES, "coast"):
            session.motors.fate = event
        if event in orders:
            group.create_task(session.clients.order(**orders[event]))
        elif event == "person":
            group.create_task(session.clients.set_by_hand(rng))
        elif event == "arm":
            session.counter.arm()
        elif event == "halt":
            # In a thread, so that it is sent also while the gateway is frozen.
            halt = session.clients.halt(session.cluster.connect)
            sent = asyncio.get_running_loop().run_in_executor(None, asyncio.run, halt)
            group.create_task(asyncio.wait_for(sent, None))
        elif event in ("drive", "coast"):
            session.motors.touch("jet_um", "turn", DRIVE_S)
        elif ":" in event:
            group.create_task(session.faults.interrupt(*event.split(":"), FAULT_S))
        else:
            knob, how = event.split("-") if "-" in event else ("jet_um", event)
            session.motors.touch(knob, how, rng.choice([0.005, 0.02, 0.02, 0.1]))

    async def _withhold_mask(self, seconds):
        """A lease on a fresh copy of the mask makes whoever opens it wait, as a slow file server would."""
        path = self._session.cluster.folder / MASK
        with shutil.copyfile(path, path.with_suffix(".new")).open("rb") as file:
            fcntl.fcntl(file, fcntl.F_SETSIG, signal.SIGURG)  # The default, SIGIO, would end this process.
            fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
            path.with_suffix(".new").replace(path)
            began_t = time.monotonic()
            await asyncio.sleep(seconds)
            self.unreadable.append({"t": began_t, "until_t": time.monotonic()})
            fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_UNLCK)

    async def _perform(self, veil, veil_s, events):
        session, end_t = self._session, time.monotonic() + veil_s

        async def wait(seconds):
            # A freeze also holds up the lanes and the clients, which run on this loop.
            return time.sleep(seconds) if veil == "freeze" else await asyncio.sleep(seconds)

        async with asyncio.TaskGroup() as group:
            if ":" in veil:
                group.create_task(session.faults.interrupt(*veil.split(":"), veil_s))
            elif veil == "restart":
                group.create_task(session.gateway.reopen(veil_s))
            elif veil == "slow":
                group.create_task(self._withhold_mask(veil_s))
            with session.gateway.frozen() if veil == "freeze" else contextlib.nullcontext():
                for gap_s, event in events:
                    await wait(gap_s)
                    self._act(event, group)
                await wait(max(0, end_t - time.monotonic()))

    async def play(self):
        session = self._session
        while session.harassing:
            await asyncio.sleep(0.3)
            newest = session.clients.newest
            if session.harassing and newest and newest["kind"] == "steady" and not newest["edge"]["stale"]:
                scene, session.motors.fate = self._draw(), None
                self.log.append(scene | {"t": time.monotonic()})
                await self._perform(**scene)
                await asyncio.sleep(session.cluster.lags_s["valve"] / 2)
