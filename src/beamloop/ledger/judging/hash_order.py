"""The order in which a slice's hits are sampled: by a fixed hash of their identity.

It is the same for every ledger and knows nothing of a frame's content, so any prefix of it is a fair sample of the
slice, and a longer prefix holds every shorter one.
"""

import numpy as np
import numpy.typing as npt

from beamloop.model.entries import Mark
from beamloop.model.records import Table
from beamloop.science.compile.jit import kernel

Integers = npt.NDArray[np.int64]

NO_KEY = -1  # Below every key.
_HIT = Mark.HIT.value


@kernel()
def sample_key(run: int, frame: int) -> int:
    """SplitMix64's mixer, cut to 62 bits."""
    key = (np.uint64(frame) + (np.uint64(run) << np.uint64(44))) * np.uint64(0x9E3779B97F4A7C15)
    key = (key ^ (key >> np.uint64(30))) * np.uint64(0xBF58476D1CE4E5B9)
    key = (key ^ (key >> np.uint64(27))) * np.uint64(0x94D049BB133111EB)
    return int(np.int64((key ^ (key >> np.uint64(31))) >> np.uint64(2)))


@kernel()
def sample_keys(run: int, first_frame: int, count: int) -> Integers:
    keys = np.zeros(count, np.int64)
    for row in range(count):
        keys[row] = sample_key(run, first_frame + row)
    return keys


@kernel()
def next_rows(entries: Table, keys: Integers, tickets: Integers, front: int, count: int) -> Integers:
    """The first `count` hits, in hash order, that have no outcome and no ticket from `front` on."""
    rows, found = np.zeros(len(entries) + 1, np.int64), 0
    for row in range(len(entries)):
        if entries[row]["marks"] & _HIT and entries[row]["status"] == 0 and tickets[row] < front:
            place = found
            while place and keys[rows[place - 1]] > keys[row]:
                rows[place] = rows[place - 1]
                place -= 1
            rows[place] = row
            found = min(found + 1, count)
    return rows[:found]


@kernel()
def highest_answered(entries: Table, keys: Integers) -> int:
    highest = NO_KEY
    for row in range(len(entries)):
        if entries[row]["marks"] & _HIT and entries[row]["status"] != 0:
            highest = max(highest, keys[row])
    return highest
