"""Viewers and steering clients over raw HTTP. Every answer is recorded with the times that bracket it."""

import asyncio
import contextlib
import copy
import itertools
import json
import time
import zlib

import aiohttp

from audit.site import LIMIT, MANUAL, MOTORS

NO_ANSWER = (aiohttp.ClientError, TimeoutError)
HEALTHY = ("ready", "standby")
REST_S = 45


class Clients:
    def __init__(self, rng, session, urls):
        self._rng, self._session, self._urls = rng, session, urls
        self._ids = map("c{}".format, itertools.count())
        self.views, self.windows, self.tries, self.errors = [], [], [], []
        self.outages, self.alarms, self.glimpses = [], set(), []
        self.newest = None
        self.steering = True

    async def get(self, path, timeout_s=1.5):
        """The body from any API process, or None."""
        with contextlib.suppress(*NO_ANSWER):
            async with (
                asyncio.timeout(timeout_s),
                self._session.get(self._rng.choice(self._urls) + path) as reply,
            ):
                if reply.status == 200:
                    return await reply.json()
                if reply.status != 503:
                    self.errors.append({"t": time.monotonic(), "path": path, "status": reply.status})
        return None

    async def send(self, path, body):
        """Posts to any API process. The answer, or None unless that is a success."""
        with contextlib.suppress(*NO_ANSWER):
            url = self._rng.choice(self._urls) + path
            async with asyncio.timeout(15), self._session.post(url, json=body) as reply:
                if reply.status == 200:
                    return await reply.json()
                if reply.status not in (400, 503):
                    self.errors.append({"t": time.monotonic(), "path": path, "status": reply.status})
        return None

    async def await_rest(self):
        end_t = time.monotonic() + REST_S
        while time.monotonic() < end_t and self.steering:
            await asyncio.sleep(0.5)
            result = await self.get("/epochs/current")
            if result and result["kind"] == "steady" and not result["edge"]["stale"]:
                return

    def adopt(self, moves, sent_t):
        """Has the decisions of a trial's moves fetched and judged, like those of any other command."""
        for move in moves:
            self.tries.append(
                {"command": {"id": move["id"]}, "sent_t": sent_t, "reply": {"status": "unknown"}}
            )

    async def poll_glimpses(self):
        while True:
            asked_t = time.monotonic()
            if glimpse := await self.get("/glimpse"):
                self.glimpses.append({"asked_t": asked_t, "got_t": time.monotonic(), "glimpse": glimpse})
            await asyncio.sleep(0.25)

    def _saw(self, route, asked_t, result):
        self.views.append({"route": route, "asked_t": asked_t, "got_t": time.monotonic(), "result": result})
        if self.newest is None or result["epoch"] >= self.newest["epoch"]:
            self.newest = result

    async def poll_current(self):
        while True:
            asked_t = time.monotonic()
            if result := await self.get("/epochs/current"):
                self._saw("current", asked_t, result)
            await asyncio.sleep(self._rng.uniform(0, 0.06))

    async def list_epochs(self):
        asked_t = time.monotonic()
        results = await self.get("/epochs")
        for result in results or []:
            self._saw("list", asked_t, result)
        return results

    async def poll_past(self):
        for turn in itertools.count():
            await asyncio.sleep(0.05)
            if turn % 10 == 0:
                await self.list_epochs()
            if self.newest:
                epoch = max(0, self.newest["epoch"] - int(self._rng.expovariate(0.3)))
                asked_t = time.monotonic()
                if result := await self.get(f"/epochs/{epoch}"):
                    self._saw("epoch", asked_t, result)
                await self.read_windows(epoch)
                await self.read_windows(turn % (self.newest["epoch"] + 1))

    async def read_windows(self, epoch):
        asked_t = time.monotonic()
        windows = await self.get(f"/epochs/{epoch}/windows")
        if windows is not None:
            self.windows.append(
                {"epoch": epoch, "asked_t": asked_t, "got_t": time.monotonic(), "windows": windows}
            )
        return windows

    async def poll_nodes(self):
        """Notes each time that a node drops out, which shows that faults from outside arrived."""
        down = set()
        while True:
            await asyncio.sleep(0.5)
            if nodes := await self.get("/nodes"):
                self.alarms.update(alarm for node in nodes for alarm in node["alarms"])
                was, down = down, {node["name"] for node in nodes if node["state"] not in HEALTHY}
                self.outages += [{"t": time.monotonic(), "name": name} for name in sorted(down - was)]

    async def try_tokens(self, view_token):
        """What each API process answers without the token that a request needs."""
        command, answers = {"id": "unentitled", "epoch": 0, "stop": True}, []
        for url in self._urls:
            for token, body in (("wrong", None), ("wrong", command), (view_token, command)):
                method, path = ("POST", "/commands") if body else ("GET", "/epochs/current")
                headers = {"Authorization": f"Bearer {token}"}
                async with self._session.request(method, url + path, json=body, headers=headers) as reply:
                    answers.append({"path": path, "status": reply.status})
        return answers

    async def stream(self):
        """Hops to a random process every second or so."""
        for number in itertools.count():
            asked_t = time.monotonic()
            with contextlib.suppress(*NO_ANSWER):
                url = self._rng.choice(self._urls) + "/stream"
                async with asyncio.timeout(self._rng.uniform(0.2, 2.5)), self._session.get(url) as reply:
                    async for line in reply.content:
                        if line.startswith(b"data:") and line.endswith(b"\n"):
                            self._saw(f"stream{number}", asked_t, json.loads(line[5:]))
            await asyncio.sleep(0.02)

    async def post(self, command, timeout_s=4.0):
        attempt = {"command": command, "sent_t": time.monotonic(), "reply": {"status": "unknown"}}
        self.tries.append(attempt)
        with contextlib.suppress(*NO_ANSWER):
            url = self._rng.choice(self._urls) + "/commands"
            async with asyncio.timeout(timeout_s), self._session.post(url, json=command) as reply:
                body = await reply.json()
                if "status" in body:
                    attempt |= {"reply": body, "reply_t": time.monotonic()}
                elif reply.status != 503:
                    self.errors.append({"t": time.monotonic(), "path": "/commands", "status": reply.status})
        return attempt["reply"]["status"]

    async def _insist(self, command):
        """Impatient: it gives some tries up after milliseconds, and sends some twice at once."""
        # Three moves in four say which stops they know of.
        is_dated = command.keys() & {"set", "step"} and zlib.crc32(command["id"].encode()) % 4
        if is_dated and (decisions := await self.get("/decisions", 0.3)):
            command = command | {"decisions": decisions["count"]}
        while self.steering:
            copies = [
                self.post(command, self._rng.choice([0.005, 0.3, 4.0]))
                for _ in range(self._rng.randint(1, 2))
            ]
            if answers := set(await asyncio.gather(*copies)) - {"unknown"}:
                return answers.pop()
            await asyncio.sleep(0.05)
        return "unknown"

    def _draw(self):
        rng = self._rng
        command = {"id": next(self._ids), "epoch": self.newest["epoch"]}
        knob, fate = rng.choice(MOTORS), rng.random()
        if fate < 0.1:
            command["epoch"] = max(0, command["epoch"] + rng.choice([-2, -1, 50]))
        elif fate < 0.15:
            command["after"] = "never-sent"
        elif fate < 0.2:
            return command | {"set": {knob: LIMIT + 1}}
        elif fate < 0.3:
            return command | {"stop": True}
        return command | {rng.choice(["set", "step"]): {knob: round(rng.uniform(-60, 60), 2)}}

    async def order(self, **content):
        """One command against the newest epoch that any viewer has seen."""
        return await self._insist({"id": next(self._ids), "epoch": self.newest["epoch"]} | content)

    async def halt(self, connect):
        """Sends `stop` over a connection of its own, and again against the epoch of a reply that names another."""
        twin, epoch = copy.copy(self), self.newest["epoch"]
        async with connect() as twin._session:
            while self.steering:
                command = {"id": next(self._ids), "epoch": epoch, "stop": True}
                while await twin.post(command) == "unknown" and self.steering:
                    await asyncio.sleep(0.05)
                reply = next(each["reply"] for each in reversed(self.tries) if each["command"] is command)
                if reply["status"] != "rejected" or reply["epoch"] == epoch:
                    return
                epoch = reply["epoch"]

    async def set_by_hand(self, rng):
        """Asks for the manual knob, at times with a motor, and confirms until that is accepted or withdrawn."""
        name, knobs = next(self._ids), [MANUAL, *rng.sample(MOTORS, rng.choice([0, 0, 1]))]
        status = await self.order(id=name, set={knob: round(rng.uniform(-60, 60), 2) for knob in knobs})
        await asyncio.sleep(rng.choice([0.0, 0.1, 0.6]))
        while status != "rejected":
            decision = await self.get(f"/commands/{name}")
            if not (decision["state"] in ("accepted", "started") if decision else self.steering):
                return
            await self.post({"id": next(self._ids), "epoch": self.newest["epoch"], "confirm": True})
            await asyncio.sleep(0.1)

    async def attend(self, rng):
        while self.steering:
            await asyncio.sleep(rng.uniform(0.5, 3))
            if self.newest:
                await self.set_by_hand(rng)

    async def retune(self, rng, knobs):
        """Changes the mask or a threshold, racing the other clients."""
        for number in itertools.count():
            await asyncio.sleep(rng.uniform(1, 6))
            if not self.steering:
                return
            if self.newest:
                knob = rng.choice(list(knobs))
                change = {knob: rng.choice(knobs[knob])}
                await self._insist({"id": f"r{number}", "epoch": self.newest["epoch"], "set": change})

    async def alternate(self, rng, knob, values):
        """Insists on each value in turn, so that a run is sure to have them all."""
        for value in itertools.cycle(values):
            await asyncio.sleep(rng.uniform(2, 6))
            while self.steering and not (self.newest and await self.order(set={knob: value}) == "accepted"):
                await asyncio.sleep(0.2)
            if not self.steering:
                return

    async def steer(self):
        """Races up to three commands, and follows some with a chained one or with other content under a used id."""
        rng = self._rng
        while self.steering:
            await asyncio.sleep(rng.choice([0.1, 0.5, 3.0, 6.0]))
            if self.newest:
                commands = [self._draw() for _ in range(rng.randint(1, 3))]
                if rng.random() < 0.3:
                    commands.append({"after": commands[0]["id"]} | self._draw())
                await asyncio.gather(*map(self._insist, commands))
                if rng.random() < 0.2:
                    await self.post(self._draw() | {"id": commands[0]["id"], "by": "impostor"})
