"""The order in which a slice's hits are sampled: by a fixed hash of their identity.

It is the same for every ledger and knows nothing of any outcome, and a longer prefix holds every shorter one. Frames
that screening took for salt or ice are in the same order, but further apart. So any prefix is a fair sample of the
slice's hits and a thinner one of those frames, and a storm of ice takes only a part of the indexer's time.
"""

import numpy as np
import numpy.typing as npt

from beamloop.ledger.counting.rules import are_candidates
from beamloop.model.entries import Mark
from beamloop.model.records import Table
from beamloop.science.compile.jit import kernel

Integers = npt.NDArray[np.int64]

NO_KEY = -1  # Below every key.
# A hit is sampled this many times as often as a screened frame. See journal/screened-frames-in-the-yield.md.
HITS_DENSER = 4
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
def order_keys(run: int, first_frame: int, entries: Table) -> Integers:
    """The keys by which a slice's candidates are sampled, lowest first."""
    keys = sample_keys(run, first_frame, len(entries))
    for row in range(len(entries)):
        keys[row] = keys[row] // HITS_DENSER if entries[row]["marks"] & _HIT else keys[row]
    return keys


@kernel()
def next_rows(entries: Table, keys: Integers, tickets: Integers, front: int, count: int) -> Integers:
    """The first `count` candidates, in hash order, that have no outcome and no ticket from `front` on."""
    rows, found = np.zeros(len(entries) + 1, np.int64), 0
    for row in range(len(entries)):
        if are_candidates(entries[row]) and entries[row]["status"] == 0 and tickets[row] < front:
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
        is_answered = are_candidates(entries[row]) & (entries[row]["status"] != 0)
        highest = max(highest, (keys[row] + 1) * is_answered - 1)  # A branch would be a coin toss.
    return highest
