"""The logbook, as a part of the shift report."""

import asyncio
from collections.abc import Iterator, Sequence
from contextlib import closing, suppress
from html import escape

from beamloop.adapters.snapshot import Snapshot
from beamloop.api.conditions.past import EVENT_PREFIX, ONGOING_PREFIX, events_among, ongoing_among
from beamloop.api.logbook.commands import PREFIXES, CommandEntries
from beamloop.api.logbook.entries import Entry, in_order, of_conditions, of_turns_by_hand
from beamloop.api.wording.wording import clock_time
from beamloop.config.cluster import Node
from beamloop.control.log.contents import SEQUENCE_KEY
from beamloop.control.store import Store
from beamloop.errors import Unreachable
from beamloop.ledger.publishing.published import HEAD_KEY, decode_head


async def read_logbook(snapshot: Snapshot) -> list[Entry] | None:
    """None if no store node answers. Those of a stopped cluster each answer from their own disk."""

    async def scan(node: Node) -> dict[str, bytes] | None:
        with closing(Store(snapshot.host, [node.address], restoring=True)) as store, suppress(Unreachable):
            return await store.read(
                keys=[SEQUENCE_KEY, HEAD_KEY], prefixes=[*PREFIXES, EVENT_PREFIX, ONGOING_PREFIX]
            )
        return None

    scans = [it for it in await asyncio.gather(*map(scan, snapshot.cluster.nodes("store"))) if it is not None]
    if not scans and not snapshot.witnessed:
        return None
    entries = max(scans, key=_progress, default={}) | dict(snapshot.witnessed)
    await (commands := CommandEntries()).take(entries)
    conditions = of_conditions(events_among(entries), ongoing_among(entries))
    results = snapshot.results.values()
    return in_order(commands.entries(of_turns_by_hand(results), results), conditions)


def _progress(entries: dict[str, bytes]) -> tuple[int, int, int]:
    """Only the agent's writes are numbered. Results are published all the time, and events are only added."""
    version = decode_head(entries[HEAD_KEY]).version if HEAD_KEY in entries else 0
    return int(entries.get(SEQUENCE_KEY, 0)), version, sum(key.startswith(EVENT_PREFIX) for key in entries)


def logbook_html(entries: Sequence[Entry] | None) -> Iterator[str]:
    if entries is None:
        yield "<p>The logbook is left out, since the control store did not answer. Export again to add it.</p>"
    elif entries:
        yield "<h2>Logbook of the whole experiment</h2>"
        yield "<table><tr><th>When</th><th>Who</th><th>What</th><th>Why</th></tr>"
        for entry in entries:
            cells = clock_time(entry.unix_s, "%Y-%m-%d %H:%M:%S"), entry.by, entry.text, entry.why
            yield "<tr>" + "".join(f"<td>{escape(cell)}</td>" for cell in cells) + "</tr>"
        yield "</table>"
