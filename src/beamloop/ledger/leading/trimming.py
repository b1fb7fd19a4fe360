"""Moves the results of old epochs from the control store to the two-copy log. See `old_results`."""

import asyncio
from collections import defaultdict
from collections.abc import Callable
from contextlib import suppress
from typing import NoReturn

from beamloop.config.members import OLD_EPOCHS_FORMAT
from beamloop.errors import Unreachable
from beamloop.ledger.ingest.two_copy_quorum import TwoCopyQuorum
from beamloop.ledger.publishing import old_results
from beamloop.ledger.publishing.old_results import Entries
from beamloop.ledger.publishing.published import epoch_of, result_key
from beamloop.ledger.publishing.published_high_water import PublishedHighWater
from beamloop.net.host import Host
from beamloop.storage.client import LogClient

LOOK_EVERY_S = 1.0
LEAST_EPOCHS, MOST_EPOCHS = (
    50,
    400,
)  # At once. Restoring the control store reads every record, so they are few.
COUNTED_WITHIN_S = 3.0


async def keep_trimming(
    host: Host,
    high_water: PublishedHighWater,
    reports: TwoCopyQuorum,
    edge_log: LogClient,
    is_due: Callable[[int], bool],
) -> NoReturn:
    """For one tenure. An epoch that `is_due` to be published again stays for now."""
    while True:
        allowed = host.membership.members.known.stored_format >= OLD_EPOCHS_FORMAT
        epochs = _to_move(high_water, is_due) if allowed else []
        with suppress(Unreachable, TimeoutError):
            for records in old_results.records_of(epochs if len(epochs) >= LEAST_EPOCHS else ()):
                batch = await edge_log.save(records)
                async with asyncio.timeout(COUNTED_WITHIN_S):
                    while batch not in reports.accepted:
                        await asyncio.sleep(COUNTED_WITHIN_S / 300)
        await asyncio.sleep(LOOK_EVERY_S / (10 if len(epochs) == MOST_EPOCHS else 1))


def _to_move(high_water: PublishedHighWater, is_due: Callable[[int], bool]) -> list[Entries]:
    end = high_water.newest_epoch + 1 - old_results.RECENT_EPOCHS
    unwritten, by_epoch = set(map(epoch_of, high_water.unwritten)), defaultdict[int, Entries](dict)
    for key, value in high_water.values.items():
        has_room = (number := epoch_of(key)) in by_epoch or len(by_epoch) < MOST_EPOCHS
        if has_room and number < end and number not in unwritten and not is_due(number):
            by_epoch[number][key] = value
    return [
        {result_key(number): result} | entries
        for number, entries in by_epoch.items()
        if (result := high_water.value(result_key(number)))
    ]
