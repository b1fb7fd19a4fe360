"""Trials in the control store, so that any API process can show one, end it, or wind it up.

At most one trial runs. The process named under `_OWNER` runs it, and every write of that process expects its name
there. It records each move before sending it, and that write fails if somebody has asked for the end meanwhile.
"""

import asyncio
from contextlib import aclosing, suppress

import msgspec

from beamloop.control.store import Store
from beamloop.errors import Unreachable
from beamloop.model.commands import Command
from beamloop.model.trials import Ending, Trial
from beamloop.net.host import Host

INTERRUPT_WITHIN_S = 0.3

_NOW = "trial/now/"
_OWNER, _NEWEST, _HELD, _END = (_NOW + name for name in ("owner", "newest", "held", "end"))


class EndRequest(msgspec.Struct, frozen=True):
    trial_id: str
    ending: Ending
    reason: str


class TrialStore:
    """One process's view of the newest trial, kept up to date by `follow`, and its writes."""

    def __init__(self, host: Host, store: Store) -> None:
        self._host, self._store = host, store
        self._copy: dict[str, bytes | None] = {}
        self._changed_s: dict[str, float] = {}

    async def follow(self) -> None:
        async with aclosing(self._store.watch(_NOW)) as updates:
            async for update in updates:
                entries = (dict.fromkeys(self._copy) if update.whole else {}) | update.entries
                changed = [key for key, value in entries.items() if value != self._copy.get(key)]
                self._changed_s |= dict.fromkeys(changed, self._host.now())
                self._copy |= entries

    @property
    def newest(self) -> Trial | None:
        return _decoded(self._copy.get(_NEWEST))

    @property
    def held_s(self) -> float:
        """When this process last learned that the trial's client was still there."""
        return self._changed_s.get(_HELD, 0.0)

    @property
    def saved_s(self) -> float:
        """When this process last learned that the trial's owner was still there."""
        return max(self._changed_s.get(key, 0.0) for key in (_NEWEST, _OWNER))

    def end_request(self, trial_id: str) -> EndRequest | None:
        asked = msgspec.json.decode(entry, type=EndRequest) if (entry := self._copy.get(_END)) else None
        return asked if asked and asked.trial_id == trial_id else None

    async def read(self, trial_id: str) -> Trial | None:
        return _decoded(await self._store.get(_key(trial_id)))

    async def begin(self, trial: Trial) -> bytes | None:
        """Returns the owner's name, or None if a trial is running or has had this id."""
        owner = self._new_word()
        expected = {_OWNER: None, _key(trial.request.id): None}
        return (
            owner
            if await self._store.commit(expected, {_OWNER: owner, _END: None, **_writes(trial)})
            else None
        )

    async def take_over(self) -> bytes | None:
        """Returns the new owner's name, or None if the old owner has shown life, or another process was first."""
        owner = self._new_word()
        expected = {key: self._copy.get(key) for key in (_OWNER, _NEWEST)}
        return owner if await self._store.commit(expected, {_OWNER: owner}) else None

    async def save(self, owner: bytes, trial: Trial) -> bool:
        """False if the trial has another owner now."""
        release = {_OWNER: None} if trial.state == "ended" else {}
        return await self._store.commit({_OWNER: owner}, {**_writes(trial), **release})

    async def save_move(self, owner: bytes, trial: Trial) -> bool:
        """False also if an end was asked for which `end_request` does not show yet."""
        return await self._store.commit({_OWNER: owner, _END: self._copy.get(_END)}, _writes(trial))

    async def hold(self) -> None:
        await self._store.commit({}, {_HELD: self._new_word()})

    async def ask_to_end(self, request: EndRequest) -> None:
        """A cancellation, which leads to one more move, never replaces an interruption, which forbids it."""
        expected = {} if request.ending == "interrupted" else {_END: None}
        await self._store.commit(expected, {_END: msgspec.json.encode(request)})

    async def interrupt(self, command: Command) -> None:
        """Anybody's command ends a running trial, also one that is rejected, so that the next is not outdated too."""
        if (trial := self.newest) and trial.state == "running":
            reason = f"{command.by or 'Somebody':.100} sent {'Stop' if command.stop else 'a command'}."
            # The command must not wait long. If it is accepted, the trial finds out by itself.
            with suppress(TimeoutError, Unreachable):
                async with asyncio.timeout(INTERRUPT_WITHIN_S):
                    await self.ask_to_end(EndRequest(trial.request.id, "interrupted", reason))

    def _new_word(self) -> bytes:
        return self._host.random.randbytes(8).hex().encode()


def _key(trial_id: str) -> str:
    return f"trial/by-id/{trial_id}"


def _writes(trial: Trial) -> dict[str, bytes]:
    return dict.fromkeys((_NEWEST, _key(trial.request.id)), msgspec.json.encode(trial))


def _decoded(entry: bytes | None) -> Trial | None:
    return msgspec.json.decode(entry, type=Trial) if entry else None
