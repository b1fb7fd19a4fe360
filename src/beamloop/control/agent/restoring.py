"""Brings a sealed store up to date from the witness, and opens it.

A store seals itself whenever it cannot vouch for its own past. Every step here is conditional on that very seal, so
any number of agents may try at once, or die half-way. Opening the store ends all leases, and hides its
results, which may be old, until a ledger has published again.

A store that shows no loss can do without one edge node. One that does cannot: the node that holds the other copy may
have lost its disk too, and would not know.
"""

import logging

import msgspec

from beamloop.control import lease
from beamloop.control.agent.state import HEAD_KEY, Head
from beamloop.control.agent.witness import SEQUENCE_KEY, Entry, Witness
from beamloop.control.epoch_map import EPOCH_PREFIX, WATERMARK_KEY, map_writes
from beamloop.control.keeping import newest
from beamloop.control.readable import readable_epoch, short_values
from beamloop.control.store import Store
from beamloop.control.store.protocol import RESULTS_HEAD_KEY, SEAL_KEY, fits_one_commit
from beamloop.errors import Unreachable
from beamloop.model.epochs import Epoch, Watermark

log = logging.getLogger(__name__)

UNCOMMITTED_BEATS = 8  # A store that has lost nothing may lack those that were on their way.


async def restore(store: Store, witness: Witness, seal: bytes) -> None:
    testimony, silent = await witness.gather()
    held = await store.read(keys=[SEQUENCE_KEY, WATERMARK_KEY], prefixes=[lease.PREFIX])
    sequence = held.get(SEQUENCE_KEY)
    lacking = testimony.after(int(sequence or 0))
    if silent and (
        sequence is None or len(lacking) > 1 or _behind(held.get(WATERMARK_KEY), testimony.watermark)
    ):
        raise Unreachable(
            f"It is empty or old, so it waits for every edge node, and {silent} does not answer."
        )
    if lacking:
        # Only the last can be one whose saving was never finished. Later entries will rest on it.
        await witness.save(lacking[-1])
    for writes in _commits(lacking):
        if not await store.commit({SEAL_KEY: seal, SEQUENCE_KEY: sequence}, writes):
            return
        sequence = writes[SEQUENCE_KEY]
    stored = [source.get(WATERMARK_KEY) for source in (held, *(entry.writes for entry in lacking))]
    mark = newest(testimony.watermark, *(msgspec.json.decode(it, type=Watermark) for it in stored if it))
    if floor := lease.next_floor(held, testimony.highest_term):
        await witness.save(
            Entry(floor, 0, 0, {})
        )  # A ledger may publish under it before any agent has written.
    opening = {**lease.ending_all(held, floor), **map_writes([], mark), SEAL_KEY: None}
    opening[RESULTS_HEAD_KEY] = None
    if await store.commit({SEAL_KEY: seal, SEQUENCE_KEY: sequence}, opening):
        log.info("opened the control store, which lacked %d witnessed changes", len(lacking))


def _behind(stored: bytes | None, witnessed: Watermark | None) -> bool:
    beat = msgspec.json.decode(stored, type=Watermark).beat if stored else 0
    return witnessed is not None and witnessed.beat > beat + UNCOMMITTED_BEATS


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
    """As its readers see it. Release 0.3.0 witnessed changes that no store takes."""
    if key == HEAD_KEY:
        (head := msgspec.json.decode(value, type=Head)).make_readable()
        return msgspec.json.encode(head)
    if key.startswith(EPOCH_PREFIX):
        return msgspec.json.encode(readable_epoch(msgspec.json.decode(value, type=Epoch)))
    if key == WATERMARK_KEY:
        mark = msgspec.json.decode(value, type=Watermark)
        return msgspec.json.encode(msgspec.structs.replace(mark, readback=short_values(mark.readback)))
    return value
