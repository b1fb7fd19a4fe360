"""One reader and a row of writers, each with a clock of its own, and with any delay at every step."""

from random import Random

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from beamloop.ledger.counting.age_bound import MAX_DRIFT, AgeBound
from beamloop.model.writer_times import WriterClock


class Story:
    """The reader's clock is the true one. `wait` draws the length of each step."""

    def __init__(self, wait):
        self.now, self._wait = 0.0, wait
        self._made, self._landed = [], []  # By version.

    def write(self, count, *, rate=1.0, offset_s=0.0, says_times=True, unheard=lambda: False):
        """One tenure. A writer of release 0.7.0 says no times, and a commit may land `unheard`."""
        clock = WriterClock(lambda: offset_s + self.now * rate, len(self._made))
        for _ in range(count):
            self._made.append((self._pass(), clock.times() if says_times else None))
            self._landed.append(self._pass())
            self._pass()
            if not unheard():
                clock.note_landed(len(self._made) - 1)
        return self

    def overstated_s(self, *, skips=lambda: False):
        """By how much the reader overstates the age of each value that it can date."""
        events, end_s = [], self.now
        self.now = 0.0
        while (started_s := self._pass()) < end_s:
            seen = int(np.searchsorted(self._landed, self._pass())) - 1
            events.append((self._pass(), seen, started_s))
        arrived_s = 0.0
        for version, landed_s in enumerate(self._landed):
            arrived_s = max(arrived_s, landed_s + self._wait())
            events += [] if skips() else [(arrived_s, version, None)]
        bound, found = AgeBound(), []
        for now, version, started_s in sorted(events, key=lambda event: event[0]):
            if started_s is not None:
                bound.read(version, started_s)
                continue
            made_s, times = self._made[version]
            if (after_s := bound.computed_after_s(version, times, now)) is not None:
                found.append(made_s - after_s)
        return np.array(found)

    def _pass(self):
        self.now += self._wait()
        return self.now


TENURES = st.tuples(st.integers(1, 80), st.floats(-0.5, MAX_DRIFT), st.floats(-1e4, 1e4), st.booleans())


@given(st.lists(TENURES, min_size=1, max_size=5), st.integers(), st.floats(0, 0.2), st.floats(0, 0.5))
def test_no_age_is_understated(tenures, seed, pause_share, lost_share):
    random = Random(seed)
    story = Story(
        lambda: random.uniform(0, 5) if random.random() < pause_share else 10 ** random.uniform(-4, -1)
    )

    def is_lost():
        return random.random() < lost_share

    for count, drift, offset_s, says_times in tenures:
        story.write(count, rate=1 + drift, offset_s=offset_s, says_times=says_times, unheard=is_lost)
    assert story.overstated_s(skips=is_lost).min(initial=0) >= -1e-9


@pytest.mark.parametrize(("says_times", "least_s", "most_s"), [(True, 0, 0.07), (False, 0.2, 0.4)])
def test_busy_processes_add_little_to_an_age_once_their_clocks_are_tied(says_times, least_s, most_s):
    random = Random(0)
    story = Story(lambda: random.expovariate(1 / 0.04)).write(2000, says_times=says_times)
    assert least_s < story.overstated_s().mean() < most_s


def test_a_tie_is_given_up_once_the_readers_clock_has_stood_still():
    bound, writer_s = AgeBound(), 0.0
    clock = WriterClock(lambda: writer_s, 0)
    for version in range(20):
        writer_s, reader_s = version * 0.05, version * 0.05 - 0.3 * (version >= 10) + 0.3
        after_s = bound.computed_after_s(version, clock.times(), reader_s + 0.01)
        bound.read(version - 1, reader_s)
        clock.note_landed(version)
        assert version < 11 or after_s <= reader_s
