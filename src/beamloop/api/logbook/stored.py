"""Reads the decided commands out of the control store's entries."""

import asyncio
from collections.abc import Mapping

from beamloop.control import steering
from beamloop.control.epoch_pages import unpacked_lines
from beamloop.control.unknown_fields import decode_stored
from beamloop.model.commands import Decision

PREFIXES = (steering.BUCKET_PREFIX, steering.PREFIX)


async def decisions_among(entries: Mapping[str, bytes]) -> list[Decision]:
    """Each once. Other tasks get their turn after each bucket, since there may be 100,000 decisions."""
    found: dict[str, Decision] = {}
    for prefix in PREFIXES:
        for value in (value for key, value in entries.items() if key.startswith(prefix)):
            is_bucket = prefix == steering.BUCKET_PREFIX
            for line in unpacked_lines(value) if is_bucket else [value]:
                decision = decode_stored(line, Decision)
                found[decision.command.id] = decision
            if is_bucket:
                await asyncio.sleep(0)
    return list(found.values())
