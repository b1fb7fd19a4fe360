"""Trials in the control store, so that any API process can show one, end it, or wind it up.

At most one trial runs. The process named under `_OWNER` runs it, and every write of that process expects its name
there. It writes before each move, and that write fails if somebody has asked for the end meanwhile.

The control log does not keep these entries, so each process remembers the newest trial, and that never steps back.
"""

import asyncio
from collections.abc import AsyncIterator
from contextlib import aclosing, asynccontextmanager, suppress

import msgspec
import xxhash

from beamloop.control.old_records.reasons import rejection_code
from beamloop.control.reasons import Rejected
from beamloop.control.store import Store
from beamloop.control.unknown_fields import UnknownFields, decode_stored
from beamloop.errors import Unreachable
from beamloop.model.commands import RejectionCode
from beamloop.model.trials import Ending, Trial, TrialRequest
from beamloop.net.host import Host

STALL_S = 3.0  # A running trial is saved far more often.
BUSY_ROUNDING_S = 0.15
RECALL_AGAIN_S = 5.0
TURN_S = 5.0  # A process whose turn to begin a trial lasts longer is taken for dead.
ASK_FOR_TURN_S = 0.1
CANCEL_WITHIN_S = 0.3

_NOW = "trial/now/"
_OWNER, _NEWEST, _HELD, _TURN = (_NOW + name for name in ("owner", "newest", "held", "turn"))
_END = _NOW + "end/"  # Followed by a trial's id, since a request may come late, or before its trial.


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
        self._earlier: dict[str, Trial | None] = {}
        self._unsaved_end: EndRequest | None = None  # It waits for the store.
        self._silent_until_s = 0.0
        self._behind_until_s = 0.0  # After a pause of this process, updates may have waited for any time.
        self.newest: Trial | None = None
        self.busy_s = (
            0.0  # When that trial last took a turn or had a move under way, on this process's clock.
        )

    async def follow(self) -> None:
        async with aclosing(self._store.watch(_NOW)) as updates:
            async for update in updates:
                entries = (dict.fromkeys(self._copy) if update.whole else {}) | update.entries
                if _NEWEST in entries and self._host.now() > self.saved_s + STALL_S and self._is_running:
                    self._behind_until_s = self._host.now() + STALL_S
                changed = [key for key, value in entries.items() if value != self._copy.get(key)]
                self._changed_s |= dict.fromkeys(changed, self._host.now())
                self._copy |= entries
                if _NEWEST in changed and (trial := _decoded(entries[_NEWEST])):
                    self._remember(
                        trial, as_written=not update.whole and self._host.now() >= self._behind_until_s
                    )
                await self._save_end()

    def _remember(self, trial: Trial, *, as_written: bool) -> None:
        if (known := self.newest) and _precedes(trial, known):
            return
        if not known or abs(known.busy_unix_s - trial.busy_unix_s) > BUSY_ROUNDING_S or not as_written:
            # Only the clock on the wall can tell how long an entry has lain in the store.
            age_s = 0.0 if as_written and known else max(self._host.unix_time() - trial.busy_unix_s, 0.0)
            self.busy_s = self._host.now() - age_s
        self.newest = trial

    @property
    def _is_running(self) -> bool:
        return self.newest is not None and self.newest.state == "running"

    @property
    def has_forgotten(self) -> bool:
        """The store has been lost or rolled back since it held `newest`."""
        return _decoded(self._copy.get(_NEWEST)) != self.newest

    @property
    def held_s(self) -> float:
        """When this process last learned that the trial's client was still there."""
        return self._changed_s.get(_HELD, 0.0)

    @property
    def held_at_s(self) -> float:
        """The trial's `seconds` that were known when its client last called. That word may have waited since."""
        _, _, seconds = (self._copy.get(_HELD) or b"").partition(b" ")
        return float(seconds or 0)

    @property
    def saved_s(self) -> float:
        """When this process last learned that the trial's owner was still there."""
        return max(self._changed_s.get(key, 0.0) for key in (_NEWEST, _OWNER))

    def end_request(self, trial_id: str) -> EndRequest | None:
        if self._unsaved_end and self._unsaved_end.trial_id == trial_id:
            return self._unsaved_end
        entry = self._copy.get(_END + trial_id)
        return msgspec.json.decode(entry, type=EndRequest) if entry else None

    async def read(self, trial_id: str) -> Trial | None:
        stored, known = _decoded(await self._store.get(_key(trial_id))), self.newest
        if known and known.request.id == trial_id and (not stored or _precedes(stored, known)):
            return known
        return stored

    async def recall(self, trial_id: str) -> Trial | None:
        """For display: it may be behind the store, or missing while that is silent."""
        if self.newest and self.newest.request.id == trial_id:
            return self.newest
        if trial_id not in self._earlier and self._host.now() > self._silent_until_s:
            try:
                self._earlier[trial_id] = await self.read(trial_id)
            except Unreachable:
                self._silent_until_s = self._host.now() + RECALL_AGAIN_S
        return self._earlier.get(trial_id)

    async def running(self) -> Trial | None:
        trial = _decoded(await self._store.get(_NEWEST))
        if self.newest and (not trial or _precedes(trial, self.newest)):
            trial = self.newest
        return trial if trial and trial.state == "running" else None

    @asynccontextmanager
    async def turn_to_begin(self) -> AsyncIterator[None]:
        """One request at a time, over all processes. A second would take the agent's trial lock from the first."""
        word = self._new_word()
        try:
            while True:
                is_overdue = self._host.now() > self._changed_s.get(_TURN, 0.0) + TURN_S
                if await self._store.commit(
                    {_TURN: self._copy.get(_TURN) if is_overdue else None}, {_TURN: word}
                ):
                    break
                await asyncio.sleep(ASK_FOR_TURN_S)
            yield
        finally:
            with suppress(Unreachable):
                await self._store.commit({_TURN: word}, {_TURN: None})

    async def refuse(self, request: TrialRequest, code: RejectionCode, reason: str) -> None:
        """No copy of the request can begin after this. One may be waiting in a process that is paused."""
        key = _refusal_key(request)
        await self._store.commit({key: None}, {key: msgspec.json.encode((code, reason))})

    async def refusal(self, request: TrialRequest) -> Rejected | None:
        """The answer that this request has had, if it was refused."""
        if not (entry := await self._store.get(_refusal_key(request))):
            return None
        try:
            return Rejected(*msgspec.json.decode(entry, type=tuple[RejectionCode, str]))
        except msgspec.DecodeError:  # Releases up to 0.4.0 stored the sentence alone.
            return Rejected(rejection_code(entry.decode()), entry.decode())

    async def begin(self, trial: Trial) -> bytes | None:
        """Returns the owner's name, or None if a trial is running or has had this id, or this one was refused."""
        owner, entry = self._new_word(), await self._store.get(_NEWEST)
        if (last := _decoded(entry)) and last.state == "running":
            return None
        expected = {_NEWEST: entry, _key(trial.request.id): None, _refusal_key(trial.request): None}
        writes = {
            _OWNER: owner,
            **_writes(trial, self._copy.get(_NEWEST)),
            **({_END + last.request.id: None} if last else {}),
        }
        return owner if await self._store.commit(expected, writes) else None

    async def take_over(self, trial: Trial) -> bytes | None:
        """Returns the new owner's name, or None if the old owner has shown life, or another process was first."""
        owner = self._new_word()
        expected = {key: self._copy.get(key) for key in (_OWNER, _NEWEST)}
        return (
            owner
            if await self._store.commit(expected, {_OWNER: owner, **_writes(trial, self._copy.get(_NEWEST))})
            else None
        )

    async def save(self, owner: bytes, trial: Trial) -> bool:
        """False if the trial has another owner now."""
        return await self._store.commit({_OWNER: owner}, _writes(trial, self._copy.get(_NEWEST)))

    async def save_move(self, owner: bytes, trial: Trial) -> bool:
        """False also if an end was asked for which `end_request` does not show yet."""
        end = _END + trial.request.id
        return await self._store.commit(
            {_OWNER: owner, end: self._copy.get(end)}, _writes(trial, self._copy.get(_NEWEST))
        )

    async def hold(self) -> None:
        seconds = trial.seconds if (trial := await self.running()) else 0.0
        await self._store.commit({}, {_HELD: b"%s %f" % (self._new_word(), seconds)})

    async def ask_to_end(self, request: EndRequest) -> None:
        await self._store.commit({}, {_END + request.trial_id: msgspec.json.encode(request)})

    async def cancel_tune(self, reason: str, trial: Trial | None) -> None:
        """For a stop that no agent may have heard: ends this trial if it is a running tune, once the store answers."""
        if trial and trial.request.tune and trial.state == "running":
            self._unsaved_end = EndRequest(trial.request.id, "cancelled", reason)
            await self._save_end()

    async def _save_end(self) -> None:
        if (request := self._unsaved_end) is None:
            return
        if self._copy.get(_END + request.trial_id) or not self._is_running:
            self._unsaved_end = None
            return
        with suppress(Unreachable, TimeoutError):
            async with asyncio.timeout(CANCEL_WITHIN_S):
                await self.ask_to_end(request)

    def _new_word(self) -> bytes:
        return self._host.random.randbytes(8).hex().encode()


def _precedes(trial: Trial, other: Trial) -> bool:
    if trial.request.id != other.request.id:
        return trial.request.epoch < other.request.epoch
    return trial.state == "running" and other.state == "ended"


def _key(trial_id: str) -> str:
    return f"trial/by-id/{trial_id}"


def _refusal_key(request: TrialRequest) -> str:
    """A request that has been corrected may keep its id."""
    digest = xxhash.xxh64_hexdigest(msgspec.json.encode(request, order="sorted"))
    return f"trial/refused/{request.id}/{digest}"


def _writes(trial: Trial, newest: bytes | None) -> dict[str, bytes]:
    unknown = UnknownFields()
    if (stored := _decoded(newest)) and stored.request.id == trial.request.id:
        unknown.note(_NEWEST, newest, Trial)
    entry = unknown.kept_in({_NEWEST: msgspec.json.encode(trial)})[_NEWEST]
    return dict.fromkeys((_NEWEST, _key(trial.request.id)), entry)


def _decoded(entry: bytes | None) -> Trial | None:
    return decode_stored(entry, Trial) if entry else None
