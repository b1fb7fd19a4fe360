"""How much a node may still be given of earlier experiments.

Its folder of each keeps to `disk_gib`. And all that it has been given during the running experiment takes no more than
it leaves free, so half of the free space stays however often it is asked. It counts that in the running one's folder.
"""

from collections.abc import Collection
from contextlib import suppress

import msgspec

from beamloop.net.host import Disk
from beamloop.storage.space import Space

FILE = "earlier-copies"  # The bytes that it was given, by experiment, as JSON.


def room_after(running: Disk, present: Collection[str], name: str, space: Space, grown_bytes: int) -> int:
    """Notes that the folder of `name`, which has this `space`, has grown. It blocks."""
    given: dict[str, int] = {}
    with suppress(FileNotFoundError, msgspec.DecodeError):
        given = msgspec.json.decode(running.read(FILE), type=dict[str, int])
    given = {it: given.get(it, 0) + grown_bytes * (it == name) for it in present}
    if grown_bytes:
        running.replace(FILE, msgspec.json.encode(given))
    return min((space.free_bytes - sum(given.values())) // 2, space.room_bytes - space.reserve_bytes)
