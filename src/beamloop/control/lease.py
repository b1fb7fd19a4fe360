"""Picks one active node among standbys, and fences the others out of the store.

Time only decides when a standby tries. Safety comes from the store: every commit of a holder compares and
advances the lease's own entry. So a deposed holder can commit nothing, and neither can a holder's own delayed
request.
"""

import asyncio
import logging
from collections import deque
from collections.abc import Awaitable, Callable, Mapping, Sequence
from contextlib import suppress
from functools import partial
from typing import NoReturn

import msgspec

from beamloop.config.cluster import Node
from beamloop.control.store import Store, Writes
from beamloop.errors import BeamloopError, NotListening, Unreachable
from beamloop.net.calls import in_own_task
from beamloop.net.host import Host

log = logging.getLogger(__name__)

PREFIX = "lease/"
RENEW_S = 0.1
EXPIRY_S = 0.6
POLL_S = 0.05
SUSPECT_S = 0.15  # After this much silence, a standby looks whether the holder still has a process.

# A restored store may have forgotten terms, so it starts them again this far above the highest that is known.
_TERMS_SKIPPED = 10_000
_ESTABLISHED_BEATS = 30
_PATIENT_FOR_S = 60.0
_TERMS_A_SECOND = 1000  # More than any past uses, on average.
_YOUNG_FOR_S = 8e6  # Three months. At the later pace, the terms that are left last for nearly three years.
_LATER_TERMS_A_SECOND = 10
_HIGHEST_LEAP = 89 * 10**8  # The versions of results follow from terms, and must stay exact in a browser.
_COMMITS_TO_TAKE_OVER = 2  # At least: one takes the lease, and one confirms it.
_COMMITS_TIMED = 3
_RELEASE_WITHIN_S = 0.5
_NOBODY = ""  # In place of a successor's name: any standby.
MIN_TERM_KEY = PREFIX + "/floor"


class Deposed(BeamloopError):
    """Another node holds the lease now. The commit took no effect."""


class Holder(msgspec.Struct, frozen=True, omit_defaults=True):
    node: str
    term: int
    token: int  # Drawn at each takeover, so that no two tenures look alike.
    beat: int
    fitness: bytes = b""  # For standbys that it cannot ask: see `handover`.


def holder_in(entry: bytes) -> Holder:
    return msgspec.json.decode(entry, type=Holder)


def next_min_term(entries: Mapping[str, bytes], known_term: int, age_s: float = 0.0) -> int:
    """A term above all earlier ones, from which a restored store counts on. 0 if there have been none.

    It keeps pace with the experiment's age, so it also lies above those of a past that a backup has forgotten.
    """
    terms = [holder_in(entries[key]).term for key in _leases_in(entries)]
    highest = max(known_term, int(entries.get(MIN_TERM_KEY, 0)), *terms)
    young_s = min(age_s, _YOUNG_FOR_S)
    by_age = int(young_s * _TERMS_A_SECOND + (age_s - young_s) * _LATER_TERMS_A_SECOND)
    return max(highest and highest + _TERMS_SKIPPED, min(by_age, _HIGHEST_LEAP))


def ending_all(entries: Mapping[str, bytes], min_term: int) -> Writes:
    """The writes that end every lease among these entries, and keep all later terms above `min_term`."""
    return {**dict.fromkeys(_leases_in(entries)), MIN_TERM_KEY: b"%d" % min_term}


def _leases_in(entries: Mapping[str, bytes]) -> list[str]:
    return [key for key in entries if key.startswith(PREFIX) and key != MIN_TERM_KEY]


def restored_between(earlier_term: int, term: int) -> bool:
    """Whether the store may have been sealed and opened again between these terms, and have forgotten commits."""
    return earlier_term // _TERMS_SKIPPED != term // _TERMS_SKIPPED


class Lease:
    def __init__(self, host: Host, store: Store, name: str, holder: Holder) -> None:
        self.term = holder.term  # Higher than that of every earlier holder.
        self.fitness: Callable[[], bytes] = bytes  # Each commit tells it.
        self._host = host
        self._store = store
        self._key = PREFIX + name
        self._holder = holder
        self._beat = holder.beat
        self._turn = asyncio.Lock()
        self._renewed_at = host.now()
        self._commits_s = deque([0.0], maxlen=_COMMITS_TIMED)

    @property
    def established(self) -> bool:
        """Whether its holder has kept it through the work of taking over."""
        return self._beat >= _ESTABLISHED_BEATS

    def unexpired(self) -> bool:
        """Whether no standby can have acted yet. For where nothing can be fenced: a pause may follow at once.

        A standby must commit several times before it acts, so a slow store gives more time. The quickest of the latest
        commits says how slow that is, since a pause of this process makes one look long.
        """
        return self._host.now() < self._renewed_at + EXPIRY_S + _COMMITS_TO_TAKE_OVER * min(self._commits_s)

    async def commit(self, writes: Writes) -> None:
        """Write while still the holder, or raise `Deposed`.

        After `Unreachable` the writes may or may not have been made, but never later than the next commit
        that succeeds. So it is safe to send them again, or newer ones.
        """
        await self._advance(writes, self._host.name)

    async def release(self, successor: str) -> None:
        """Let this standby take over at once, or any if it does not.

        Raises like `commit`, and later commits raise `Deposed`.
        """
        await self._advance({}, successor)

    async def _advance(self, writes: Writes, node: str) -> None:
        async with self._turn:
            while True:
                if self._holder.node != self._host.name:
                    raise Deposed(f"{self._host.name} has released {self._key}.")
                self._beat, sent_at = self._beat + 1, self._host.now()
                renewed = msgspec.structs.replace(
                    self._holder, node=node, beat=self._beat, fitness=self.fitness()
                )
                expected = {self._key: msgspec.json.encode(self._holder)}
                if await self._store.commit(expected, {**writes, self._key: msgspec.json.encode(renewed)}):
                    self._holder, self._renewed_at = renewed, sent_at
                    self._commits_s.append(self._host.now() - sent_at)
                    return
                entry = await self._store.get(self._key)
                if entry is None or (holder := holder_in(entry)).token != self._holder.token:
                    raise Deposed(f"{self._host.name} no longer holds {self._key}.")
                self._holder = holder

    async def keep(self) -> NoReturn:
        """Renew the lease whenever no commit has done so. Ends with `Deposed`."""
        while True:
            await asyncio.sleep(POLL_S)
            if self._host.now() - self._renewed_at >= RENEW_S and not self._turn.locked():
                with suppress(Unreachable):
                    await self.commit({})


async def acquire(
    host: Host,
    store: Store,
    name: str,
    rivals: Sequence[Node] = (),
    patience_s: float = EXPIRY_S,
    is_failing: Callable[[Holder], Awaitable[bool]] | None = None,
) -> Lease:
    """Wait until the lease is free, silent for `EXPIRY_S`, or held by a process that has ended or `is_failing`.

    For the first minute, the silence must last for `patience_s`.
    """
    patient_until = host.now() + _PATIENT_FOR_S
    key, token = PREFIX + name, host.random.getrandbits(63)
    seen: bytes | None = None
    silent_s, looked = 0.0, False
    while True:
        try:
            entries = await store.read(keys=[key, MIN_TERM_KEY])
            entry, min_term = entries.get(key), entries.get(MIN_TERM_KEY)
            # Only time in which the store answered counts as silence: the holder could not renew otherwise.
            silent_s = silent_s + POLL_S if entry == seen else 0.0
            looked, seen = looked and entry == seen, entry
            holder = holder_in(entry) if entry else None
            expired = silent_s >= (patience_s if host.now() < patient_until else EXPIRY_S)
            free = holder is None or holder.node in (host.name, _NOBODY) or expired
            if holder and not free and is_failing:
                free = await is_failing(holder)
            if holder and not free and silent_s >= SUSPECT_S and not looked:
                looked = True
                rival = next((it for it in rivals if it.name == holder.node), None)
                free = rival is not None and await _has_ended(host, rival)
            if free:
                mine = Holder(host.name, (holder.term if holder else int(min_term or 0)) + 1, token, 0)
                if await store.commit({key: entry, MIN_TERM_KEY: min_term}, {key: msgspec.json.encode(mine)}):
                    return Lease(host, store, name, mine)
        except Unreachable:
            silent_s = min(silent_s, EXPIRY_S / 2)
        await asyncio.sleep(POLL_S)


async def _has_ended(host: Host, node: Node) -> bool:
    """Silence proves nothing, but a machine that turns the connection away does."""
    try:
        async with asyncio.timeout(POLL_S):
            (await host.connect(node.address)).close()
    except (BeamloopError, TimeoutError) as error:
        return isinstance(error, NotListening)
    return False


async def _hold(lease: Lease, work: Callable[[Lease], Awaitable[None]]) -> None:
    try:
        async with asyncio.TaskGroup() as tasks:
            keeping = tasks.create_task(lease.keep())
            await work(lease)
            keeping.cancel()
    except asyncio.CancelledError:
        with suppress(BeamloopError, TimeoutError):
            async with asyncio.timeout(_RELEASE_WITHIN_S):
                await lease.release(_NOBODY)
                log.info("gave up the lease of term %d", lease.term)
        raise


async def lead(
    host: Host,
    store: Store,
    name: str,
    work: Callable[[Lease], Awaitable[None]],
    rivals: Sequence[Node] = (),
    most_patience_s: float = EXPIRY_S,
    is_failing: Callable[[Holder], Awaitable[bool]] | None = None,
) -> NoReturn:
    """Run `work` whenever this node holds the lease, and cancel it when the lease is lost.

    Each of `rivals` must listen on its address for as long as it holds the lease.
    If `work` returns or lets `Unreachable` escape, it starts again under a new term.
    If this is cancelled, as at an orderly stop, the lease is given up as soon as `work` has ended.

    Taking over may itself keep a node silent for too long, and then two would depose each other for ever. So one that
    is deposed as soon as it has taken over gives the other twice the time, up to `most_patience_s`.
    """
    patience_s = EXPIRY_S
    while True:
        lease = await acquire(host, store, name, rivals, patience_s, is_failing)
        log.info("active as %s, term %d", name, lease.term)
        try:
            await in_own_task(partial(_hold, lease, work))
        except* (Deposed, Unreachable) as errors:
            cause: BaseException = errors
            while isinstance(cause, BaseExceptionGroup):
                cause = cause.exceptions[0]
            log.warning("standing by as %s: %s", name, cause)
            if lease.established:
                patience_s = EXPIRY_S
            elif isinstance(cause, Deposed):
                patience_s = min(2 * patience_s, most_patience_s)
        await asyncio.sleep(POLL_S)
