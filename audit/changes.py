"""An operator who adds and retires edge and archive nodes, and takes `beamloop cluster` at its word."""

import asyncio
import contextlib
import signal
import time

from audit.faults import harm_folder
from audit.site import BEAMLOOP

PATIENCE_S = 90
RETURNS = {"back": None, "back-empty": "wipe", "back-old": "rollback"}


class Changes:
    """Plays chains of `WAIT_S:VERB:NODE/...`. Each step waits for the one before it, and no file is ever edited."""

    def __init__(self, rng, session):
        self._rng, self._session = rng, session
        self._cluster, self._faults = session.cluster, session.faults
        self.log = []

    async def play(self, plan):
        await asyncio.gather(*map(self._chain, filter(None, plan.split(","))))

    async def _chain(self, chain):
        for step in chain.split("/"):
            wait_s, verb, name = step.split(":")
            await asyncio.sleep(float(wait_s))
            self.log.append(entry := {"verb": verb, "name": name, "t": time.monotonic(), "tries": []})
            await self._step(verb, name, entry)
            entry.setdefault("until_t", time.monotonic())
            if entry["tries"] and entry["tries"][-1]["code"] and not verb.startswith("try"):
                return

    async def _step(self, verb, name, entry):
        cluster = self._cluster
        if verb == "add":
            adding = asyncio.create_task(self._insist(entry, "add", name, *cluster.enlist(name)))
            await asyncio.sleep(2)
            while not (adding.done() or await self._is_joining(name)):
                await asyncio.sleep(0.5)
            if not adding.done() or adding.result():
                self._faults.switch_on(name, in_service=True)
            await adding
        elif verb == "retire":
            if await self._insist(entry, "retire", name):
                await self._faults.switch_off(name)
        elif verb == "dead":
            await self._faults.switch_off(name)
            await self._insist(entry, "retire", name, "--dead")
        elif verb == "try-retire":
            await self._try(entry, "retire", name)
        elif verb == "try-dead":
            await self._try(entry, "retire", name, "--dead")
        elif verb in RETURNS:
            if RETURNS[verb]:
                harm_folder(RETURNS[verb], cluster.data(name), self._faults.old(name), self._rng)
            self._faults.switch_on(name, in_service=False)
        elif verb == "lanes":
            await self._session.open_lanes()
        else:
            await self._faults.interrupt(verb, name, 0.5)

    async def _is_joining(self, name):
        """Whether `add` has listed the node. The manual has it started only then."""
        nodes = await self._session.clients.get("/nodes") or []
        return any((node["name"], node["state"]) == (name, "joining") for node in nodes)

    async def _insist(self, entry, *arguments):
        """The first try is mostly cut short. The command is then given until it succeeds, as the manual allows."""
        how, end = self._rng.choice(["SIGINT", "SIGKILL", "--no-wait", None]), time.monotonic() + PATIENCE_S
        if how == "--no-wait":
            await self._try(entry, *arguments, how)
        elif how:
            await self._try(
                entry, *arguments, within_s=self._rng.uniform(0.6, 2.5), ending=signal.Signals[how]
            )
        while (
            code := await self._try(entry, *arguments, within_s=end - time.monotonic())
        ) and time.monotonic() < end:
            await asyncio.sleep(0.5)
        entry["until_t"] = time.monotonic()
        return not code

    async def _try(self, entry, verb, name, *options, within_s=30, ending=signal.SIGKILL):
        began_t = time.monotonic()
        process = await asyncio.create_subprocess_exec(
            *(*BEAMLOOP, "cluster", verb, name, str(self._cluster.file), *options),
            stdout=asyncio.subprocess.PIPE,
            stderr=asyncio.subprocess.STDOUT,
        )
        output = asyncio.create_task(process.communicate())
        if not (await asyncio.wait([output], timeout=within_s))[0]:
            with contextlib.suppress(ProcessLookupError):
                process.send_signal(ending)
        said = (await output)[0].decode()[-600:]
        entry["tries"].append({"t": began_t, "code": process.returncode, "said": said})
        return process.returncode
