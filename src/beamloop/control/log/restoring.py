"""Rebuilds a sealed control store from the edge nodes' control log, and opens it.

A store seals itself whenever it cannot confirm its own past. Every step here is conditional on that very seal, so
any number of agents may try at once, or die half-way. Opening the store ends all leases, and hides its
results, which may be old, until a ledger has published again.

Another store may still be serving, as after a move to another machine. So the edge nodes are first told to refuse all
earlier terms, and what the control log holds after that is all that will ever be committed under those.

A store that shows no loss can do without one edge node, or a dispensable failure domain. One that does cannot: the
node that holds the other copy may have lost its disk too, and would not know. Nor is one node's word ever enough,
since it may have been rolled back with the store. The same goes for one failure domain, unless one of its nodes has
kept running. Nothing on their disks can stand in for that, since those may be from any earlier moment.

If neither the store nor the control log has anything, the experiment is new or the hutch has lost all. Unless it is
known to be new, the archive is waited for: a fresh start would use its runs again, and set its whole past apart. It is
waited for too if the edge nodes' folders are copies, since they may be a backup.

An archive that was behind may give back later entries without earlier ones. Once every node has given all that it
has, the store goes on from the last entry before the gap, if there is one, and the rest is another past.
A backup does so without the archive too, since an edge node that came after it may have some of the later entries.
"""

import logging

import msgspec

from beamloop.config.cluster import Cluster
from beamloop.control import lease
from beamloop.control.agent.state import HEAD_KEY, AgentState
from beamloop.control.epoch_map import EPOCH_PREFIX, WATERMARK_KEY, map_writes
from beamloop.control.log.contents import (
    APPLIED_KEY,
    COMPARED_KEY,
    FOLLOWS_KEY,
    HIGHEST_USED_RUN_KEY,
    OPENED_KEY,
    SEQUENCE_KEY,
    ControlLogContents,
    Entry,
)
from beamloop.control.log.control_log import WAIT_FOR_ALL_S, ControlLog
from beamloop.control.log.origin import NOTE_FILE
from beamloop.control.log.other_pasts import archives_of, caught_up_with_archive, highest_possible_run
from beamloop.control.log.watermarks import newest
from beamloop.control.old_records.epochs import readable_epoch
from beamloop.control.old_records.head import make_readable
from beamloop.control.readable import short_values
from beamloop.control.store import Store
from beamloop.control.store.protocol import RESULTS_HEAD_KEY, SEAL_KEY, fits_one_commit
from beamloop.errors import Unreachable
from beamloop.model.epochs import Epoch, Watermark
from beamloop.net.host import Host

log = logging.getLogger(__name__)

MAX_PATIENCE_S = 5.0  # With a slow edge node that it cannot do without.
CLAIM_KEY = "agent/claim"  # The seal for which the leases' floor was last raised.
AWAITS_ARCHIVE = (
    "The hutch has none of this experiment's epochs, so it waits for the archive to give them back. Bring the link "
    "and the archive nodes up. To take data without them, run `beamloop experiment new NAME`."
)
COPIES_AWAIT_ARCHIVE = (
    "The edge nodes' folders are copies, as after a backup was put back, so it waits for the archive to give back any "
    "later epochs. Bring the link and the archive nodes up. To take data without them, run `beamloop experiment new "
    f"NAME`. If the folders were only moved, stop the edge nodes, delete the file `{NOTE_FILE}` in each, and "
    "start them."
)


class Restorer:
    """One agent's attempts on one seal."""

    def __init__(
        self, host: Host, cluster: Cluster, store: Store, control_log: ControlLog, seal: bytes
    ) -> None:
        self.seal = seal
        self._host, self._cluster, self._store, self._control_log = host, cluster, store, control_log
        self._patience_s = WAIT_FOR_ALL_S
        self._awaited_archive = self._read_archive = False

    async def attempt(self) -> None:
        """Try once to restore and open the store. It stays sealed if somebody else has come between."""
        control_log = self._control_log
        testimony, silent = await control_log.gather(self._patience_s, whole=False)
        testimony, held = await self._compared(testimony, silent)
        if not self._awaited_archive:
            heard = self._has_run(testimony) or not self._has_archive() or await self._caught_up()
            is_new = any(control_log.founded.values()) and not (
                testimony.watermark or testimony.kept.watermark
            )
            if not (heard or is_new or testimony.has_entries or SEQUENCE_KEY in held):
                raise Unreachable(AWAITS_ARCHIVE)
            if not heard and self._are_copies(silent) and not await self._caught_up_with_most():
                raise Unreachable(COPIES_AWAIT_ARCHIVE)
            self._awaited_archive = True
        testimony.require_own_past(int(held.get(SEQUENCE_KEY, 0)), int(held.get(OPENED_KEY, 0)))
        if (min_term := await self._claim(held, testimony)) is None:
            return
        await control_log.fence(min_term, self.seal)
        # Only now is the control log complete. A node that was just done without is not waited for again.
        testimony, silent = await control_log.gather(0.0 if silent else self._patience_s, whole=False)
        testimony, held = await self._compared(testimony, silent)
        if testimony.highest_term <= min_term:
            await self._open(held, testimony, min_term)

    async def _compared(
        self, testimony: ControlLogContents, silent: list[str]
    ) -> tuple[ControlLogContents, dict[str, bytes]]:
        """What to go on from, and what the store has. Raises `Unreachable` if it needs a silent node."""
        keys = [
            SEQUENCE_KEY,
            WATERMARK_KEY,
            CLAIM_KEY,
            OPENED_KEY,
            FOLLOWS_KEY,
            HIGHEST_USED_RUN_KEY,
            APPLIED_KEY,
        ]
        held = await self._store.read(keys=keys, prefixes=[lease.PREFIX])
        patience_s, self._patience_s = self._patience_s, min(2 * self._patience_s, MAX_PATIENCE_S)
        sequence, mark = int(held.get(SEQUENCE_KEY, 0)), _watermark_in(held)
        trails_keepers = (mark.beat if mark else 0) < testimony.committed_beat
        # A watermark that does not say what it follows may lie beyond a gap, and put frames under the wrong setting.
        may_end_at_gap = not (silent or (trails_keepers and not testimony.kept.follows))
        if may_end_at_gap and testimony.gap_after(sequence) and await self._gap_stays(held):
            testimony = testimony.before_gap(sequence)
        is_old = len(testimony.after(sequence)) > 1 or trails_keepers
        if silent and (SEQUENCE_KEY not in held or is_old):
            raise Unreachable(
                f"It is empty or old, so it waits for every edge node, and {', '.join(silent)} does not answer."
            )
        if len(silent) > 1 and not testimony.has_last_kept_entry:
            raise Unreachable(
                f"Its last change is on none of the edge nodes that answer. It waits for {', '.join(silent)}."
            )
        if silent and not self._control_log.keepers.can_do_without(silent):
            raise Unreachable(
                f"One edge node alone cannot vouch for it, so it waits for every edge node, and {', '.join(silent)} "
                "does not answer."
            )
        if silent and self._may_all_be_rolled_back(silent):
            commands = " and ".join(f"`beamloop cluster retire {name} --powered-off`" for name in silent)
            raise Unreachable(
                "The edge nodes that answer share a rack or machine and have all restarted, so their disks may be as "
                f"old as the store's. Start {', '.join(silent)}. If that cannot be done, and no disk was put back "
                f"to an earlier state, run {commands}."
            )
        self._patience_s = patience_s
        return testimony, held

    def _may_all_be_rolled_back(self, silent: list[str]) -> bool:
        """Whether one fault could have taken the store and every edge node that answers back to the same moment."""
        answering = self._answering(silent)
        share_a_domain = any(answering <= set(domain) for domain in self._control_log.keepers.domains)
        one_kept_running = any(self._control_log.served_an_agent.get(name) for name in answering)
        return share_a_domain and not one_kept_running

    async def _gap_stays(self, held: dict[str, bytes]) -> bool:
        is_backup = SEQUENCE_KEY in held and not any(self._control_log.served_an_agent.values())
        return (self._has_archive() and await self._caught_up()) or is_backup

    def _has_run(self, testimony: ControlLogContents) -> bool:
        """Whether some edge node has run since the last agent did. Only that shows that nothing is forgotten."""
        return any(self._control_log.served_an_agent.values()) and not testimony.has_forgotten

    def _has_archive(self) -> bool:
        return bool(archives_of(self._host, self._cluster))

    async def _caught_up(self) -> bool:
        self._read_archive = await caught_up_with_archive(self._host, self._cluster, self._control_log)
        return self._read_archive

    def _are_copies(self, silent: list[str]) -> bool:
        """Whether some edge node that answers has a copy of its folder, and none is known to have the original."""
        findings = [self._control_log.is_copy.get(name) for name in self._answering(silent)]
        return True in findings and False not in findings

    def _answering(self, silent: list[str]) -> set[str]:
        return {name for domain in self._control_log.keepers.domains for name in domain}.difference(silent)

    async def _caught_up_with_most(self) -> bool:
        return await caught_up_with_archive(self._host, self._cluster, self._control_log, every_node=False)

    async def _claim(self, held: dict[str, bytes], testimony: ControlLogContents) -> int | None:
        """The term above which this opening counts on. The store has it before any edge node is fenced with it."""
        min_term = int(held.get(lease.MIN_TERM_KEY, 0))
        if held.get(CLAIM_KEY) == self.seal and min_term >= testimony.highest_term:
            return min_term
        kept = follows.opened if (follows := testimony.kept.follows) else 0
        last_opened = max(testimony.last_opened, int(held.get(OPENED_KEY, 0)), kept)
        now = self._host.unix_time()
        opened = max(last_opened + 1, round(1000 * now))
        began_s = min(testimony.began_s, self._control_log.restarted_since or now, now)
        min_term = lease.next_min_term(held, testimony.highest_term, now - began_s)
        expected = {SEAL_KEY: self.seal} | {key: held.get(key) for key in (CLAIM_KEY, lease.MIN_TERM_KEY)}
        writes = {CLAIM_KEY: self.seal, lease.MIN_TERM_KEY: b"%d" % min_term, OPENED_KEY: b"%d" % opened}
        writes[FOLLOWS_KEY] = held.get(OPENED_KEY, b"0")
        return min_term if await self._store.commit(expected, writes) else None

    def _highest_used_run(
        self, held: dict[str, bytes], testimony: ControlLogContents, run: int, now: float
    ) -> tuple[int, bool]:
        """And whether it is a leap. Each number leaps from its own date, so no time counts twice.

        A second count would take this past beyond what a backup allows for. A floor of another past always leaps.
        """
        own, since = int(held.get(HIGHEST_USED_RUN_KEY, 0)), self._control_log.restarted_since
        used_runs = {
            it: at for it, at in ({own: 0.0} | testimony.highest_used_runs).items() if it and it >= run
        }
        has_past = testimony.has_entries or SEQUENCE_KEY in held or since is not None
        if not (has_past and not self._has_run(testimony)) and max(used_runs, default=0) <= own:
            return max([own, *testimony.highest_used_runs]), False
        last_s = testimony.last.unix_s if testimony.last else since or 0.0
        dated = [(run, last_s), *((it, at or last_s * (it == own)) for it, at in used_runs.items())]
        if head := testimony.last and testimony.last.writes.get(HEAD_KEY):
            dated.append((msgspec.json.decode(head, type=AgentState).counter.highest_used_run, last_s))
        chance = self._host.random.random() if any(now <= at for _, at in dated) else 0.0
        return max(highest_possible_run(it, at, now, chance) for it, at in dated), True

    async def _open(self, held: dict[str, bytes], testimony: ControlLogContents, min_term: int) -> None:
        sequence, ours = held.get(SEQUENCE_KEY), {SEAL_KEY: self.seal, lease.MIN_TERM_KEY: b"%d" % min_term}
        lacking, last = testimony.after(int(sequence or 0)), testimony.last
        mark = newest(testimony.watermark, *map(_watermark_in, (held, *(it.writes for it in lacking))))
        now = self._host.unix_time()
        highest_used_run, leapt = self._highest_used_run(held, testimony, mark.run if mark else 0, now)
        commits, applied = _commits(lacking), held.get(APPLIED_KEY)
        if lacking:
            # Only the last can be one whose saving was never finished. Later entries will rest on it.
            await self._control_log.save(lacking[-1])
            # The store has this with the entry, so the next agent notes it if this one ends first.
            applied = commits[-1][APPLIED_KEY] = msgspec.json.encode(lacking[-1].place)
        for writes in commits:
            if not await self._store.commit(ours | {SEQUENCE_KEY: sequence}, writes):
                return
            sequence = writes[SEQUENCE_KEY]
        used_runs = {HIGHEST_USED_RUN_KEY: b"%d" % highest_used_run} if highest_used_run else {}
        if min_term or leapt:  # A ledger may publish under it before any agent has written.
            follows = max(int(held.get(FOLLOWS_KEY, 0)), last.opened if last else 0)
            noted = used_runs | {FOLLOWS_KEY: b"%d" % follows}
            if applied:
                noted[APPLIED_KEY] = applied
            await self._control_log.save(
                Entry(min_term, 0, 0, noted, int(held.get(OPENED_KEY, 0)), now * leapt)
            )
        opening = {**lease.ending_all(held, min_term), **map_writes([], mark), **used_runs}
        if self._read_archive:
            opening[COMPARED_KEY] = b"%d" % highest_used_run
        if await self._store.commit(
            ours | {SEQUENCE_KEY: sequence}, opening | {SEAL_KEY: None, RESULTS_HEAD_KEY: None}
        ):
            log.info("opened the control store, which lacked %d witnessed changes", len(lacking))


def _watermark_in(writes: dict[str, bytes]) -> Watermark | None:
    return msgspec.json.decode(writes[WATERMARK_KEY], type=Watermark) if WATERMARK_KEY in writes else None


def _commits(entries: list[Entry]) -> list[dict[str, bytes]]:
    """Whole entries, joined as far as the store's limits allow."""
    commits: list[dict[str, bytes]] = []
    for entry in entries:
        writes = entry.writes
        if not fits_one_commit(writes):
            writes = {key: _shrunk(key, value) for key, value in writes.items()}
        if commits and fits_one_commit(commits[-1] | writes):
            commits[-1] |= writes
        else:
            commits.append(dict(writes))
    return commits


def _shrunk(key: str, value: bytes) -> bytes:
    """As its readers see it. Release 0.3.0 logged changes that no store takes."""
    if key == HEAD_KEY:
        make_readable(head := msgspec.json.decode(value, type=AgentState))
        return msgspec.json.encode(head)
    if key.startswith(EPOCH_PREFIX):
        return msgspec.json.encode(readable_epoch(msgspec.json.decode(value, type=Epoch)))
    if key == WATERMARK_KEY:
        mark = msgspec.json.decode(value, type=Watermark)
        return msgspec.json.encode(msgspec.structs.replace(mark, readback=short_values(mark.readback)))
    return value
