"""The people and scripts that steer: each setting's command, and the scenario's extra commands.

A setting's command has the setting's id. A copy under another id is called ID/SOMETHING, which tells the instrument
which setting it carries out. Every try is written down, and a command whose outcome is unknown is tried again.
"""

import asyncio
import itertools
import re
from collections import defaultdict
from collections.abc import Sequence
from contextlib import closing, suppress
from functools import partial
from typing import Any, TypeAlias

import msgspec

from beamloop.errors import Unreachable
from beamloop.model.results import Result
from beamloop.sim.beamline.motors import cell_text
from beamloop.sim.drill.cue import Cue
from beamloop.sim.drill.http import Api, Session
from beamloop.sim.drill.tunes import run_tune
from beamloop.sim.record import Tried
from beamloop.sim.scenario import ExtraCommand

Request: TypeAlias = dict[str, Any]

PATIENCE_S = 2.0
RETRY_PAUSE_S = 0.1
REPEAT_PAUSE_S = 1.0
MAX_ISSUES = 3  # A setting that is rejected, and that no rival carries out, is issued again under a new id.


class Clients:
    def __init__(self, cue: Cue, apis: Sequence[Api]) -> None:
        self._cue, self._scenario, self._apis = cue, cue.scenario, list(apis)
        self._issued: defaultdict[int, asyncio.Future[Request]] = defaultdict(asyncio.Future)
        self._previous: dict[str, str] = {}
        self._turns: defaultdict[str, asyncio.Lock] = defaultdict(
            asyncio.Lock
        )  # Each client keeps its own order.

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            for place in range(1, len(self._scenario.setting)):
                tasks.create_task(self._set(place))
            for place, command in enumerate(self._scenario.command):
                tasks.create_task(self._disturb(place, command))
            for place in range(len(self._scenario.tune)):
                steady_epoch = partial(self._steady_epoch, asyncio.Event())
                tasks.create_task(run_tune(self._cue, self._apis, place, steady_epoch))

    async def _set(self, place: int) -> None:
        cue, setting = self._cue, self._scenario.setting[place]
        await cue.at(setting.at_s)
        if setting.by == "hand":
            knob, value = str(setting.knob), self._value(place)
            if setting.relative:
                value = float(value) + float(cue.instrument.motors.moves[-1].after[knob])
            cue.instrument.move_by_hand(setting.id, {knob: value})
            return
        async with self._turns[setting.by]:
            await self._command(place)

    async def _command(self, place: int) -> None:
        cue, setting = self._cue, self._scenario.setting[place]
        held_s = max(
            (c.delay_s for c in self._scenario.command if (c.kind, c.of) == ("reordered", setting.id)),
            default=0,
        )
        for issue in range(MAX_ISSUES):
            epoch = await self._steady_epoch(unless=cue.actuated[place])
            request: Request = self._change(place) | {"epoch": epoch, "by": setting.by}
            request["id"] = f"{setting.id}/{issue + 1}" if issue else setting.id
            if setting.by in self._previous:
                request["after"] = self._previous[setting.by]
            if not issue:
                self._issued[place].set_result(request)
                await asyncio.sleep(held_s)
                if setting.lose_reply:
                    await self._try(request, self._apis[0], {"setting": place}, lose_reply=True)
                    await asyncio.sleep(REPEAT_PAUSE_S)
            elif cue.actuated[place].is_set():
                return
            reply = await self._send(request, {"setting": place})
            if reply.get("status") in ("accepted", "rejected"):
                self._previous[setting.by] = request["id"]
            if reply.get("status") == "accepted":
                return
            await asyncio.sleep(REPEAT_PAUSE_S)

    async def _disturb(self, place: int, command: ExtraCommand) -> None:
        await self._cue.at(command.at_s)
        request, tag = await self._extra_request(place, command), {"command": place}
        if command.kind == "race":
            many = command.clients
            names = [f"{command.by}{n}" for n in range(many)] if isinstance(many, int) else many
            rivals = [request | {"id": f"{request['id']}-{n}", "by": name} for n, name in enumerate(names)]
            await asyncio.gather(
                *(self._send(rival, tag, command.via or str(n)) for n, rival in enumerate(rivals))
            )
            return
        await asyncio.sleep(command.delay_s if command.kind == "delayed" else 0)
        for repeat in range(command.times):
            await asyncio.sleep(REPEAT_PAUSE_S if repeat else 0)
            await self._send(request, tag, command.via)

    async def _extra_request(self, place: int, command: ExtraCommand) -> Request:
        scenario, kind = self._scenario, command.kind
        due = [n for n, setting in enumerate(scenario.setting) if setting.at_s <= command.at_s]
        copied = scenario.place(command.of) if command.of else max(due, default=0)
        original: Request = {}
        if copied and scenario.setting[copied].by != "hand" and (command.of or kind in ("retry", "id_reuse")):
            racing_ahead = kind == "race" and copied not in due
            original = {} if racing_ahead else await asyncio.shield(self._issued[copied])
        if kind == "retry" and original:
            return original
        if kind == "during_move":
            await self._cue.actuated[copied].wait()
        request: Request = {
            "id": f"{command.of}/{kind}{place}" if kind == "race" and command.of else f"{kind}{place}"
        }
        if command.knob:
            request["set"] = {command.knob: command.value}
        elif copied and kind in ("race", "outdated", "delayed"):
            request |= self._change(copied)
        else:
            request["step"] = {"jet_um": 1.0 if kind != "invalid" else 1e9}
        request["by"] = original["by"] if original and kind in ("id_reuse", "reordered") else command.by
        if original and kind in ("id_reuse", "reordered"):
            request["id" if kind == "id_reuse" else "after"] = original["id"]
        if command.base or (kind == "outdated" and not original):
            base = scenario.place(command.base) if command.base else max(copied - 1, 0)
            return request | {"epoch": await self._cue.epoch_for(base)}
        if original and kind != "during_move":
            return request | {"epoch": original["epoch"]}
        return request | {"epoch": (await self._current()).epoch}

    def _value(self, place: int) -> float | str:
        setting = self._scenario.setting[place]
        return str(setting.value or setting.id) if setting.knob == "sample" else float(setting.value or 0)

    def _change(self, place: int) -> Request:
        setting = self._scenario.setting[place]
        change: Request = {"step" if setting.relative else "set": {setting.knob: self._value(place)}}
        if setting.knob == "sample":
            change["cell"] = cell_text(self._scenario.samples()[place])
        return change

    async def _current(self) -> Result:
        while True:
            with closing(Session(self._apis[0])) as session, suppress(Unreachable):
                status, body = await session.request("epochs/current", PATIENCE_S / 4)
                if status == 200:
                    return msgspec.json.decode(body, type=Result)
            self._apis = [*self._apis[1:], self._apis[0]]
            await asyncio.sleep(RETRY_PAUSE_S / 4)

    async def _steady_epoch(self, unless: asyncio.Event) -> int:
        """A person waits for the last move to end. If a rival has made this very move, they are just too late."""
        seen = max(self._cue.epoch_of.values(), default=0)
        while not unless.is_set():
            if (current := await self._current()).kind == "steady":
                return current.epoch
            await asyncio.sleep(RETRY_PAUSE_S / 4)
        return seen

    async def _send(self, request: Request, tag: dict[str, int], via: str | None = None) -> dict[str, Any]:
        """Returns the first reply that is not "unknown". `via` picks the first API process by the number in it."""
        first = int((re.findall(r"\d+", via or "") or [0])[0])
        for attempt in itertools.count(first):
            reply = await self._try(request, self._apis[attempt % len(self._apis)], tag)
            if reply is not None and reply.get("status") != "unknown":
                break
            await asyncio.sleep(RETRY_PAUSE_S)
        return reply or {}

    async def _try(
        self, request: Request, api: Api, tag: dict[str, int], lose_reply: bool = False
    ) -> dict[str, Any] | None:
        cue, client = self._cue, request["by"]
        await cue.until(lambda: not cue.cuts[client, "out"])
        sent_s, reply = cue.now_s(), None
        try:
            with closing(Session(api)) as session, suppress(Unreachable, msgspec.DecodeError):
                status, body = await session.request("commands", PATIENCE_S, msgspec.json.encode(request))
                if not lose_reply and not cue.cuts[client, "in"]:
                    reply = msgspec.json.decode(body, type=dict[str, Any])
                    reply = reply if "status" in reply or status < 500 else None
        finally:
            reply_s = None if reply is None else cue.now_s()
            cue.journal.write("commands", Tried(client, sent_s, reply_s, request, reply, **tag))
        return reply
