"""The length of the upset after a move that changes nothing, and the wait that a measured knob gets."""

import numpy as np
import pytest

from beamloop.config.instrument import KnobConfig
from beamloop.verdicts.commissioning import upset_length_s
from beamloop.verdicts.shift.knob_memory import PRESUMED_UPSET, KnobMemory, Measured, Move
from benchmarks.verdicts.jet import Jet, Setting

RATE_HZ, SLICE_FRAMES, SLICE_S = 2000, 100, 0.05


def lengths_s(moves, factor=1.0, **upset):
    jet, found = Jet(np.random.default_rng(3), RATE_HZ), []
    for _ in range(moves):
        stays = jet.frames(Setting(0.2), 10), jet.frames(Setting(0.2 * factor, **upset), 10)
        hits = [stay.hit.reshape(-1, SLICE_FRAMES).sum(axis=1) for stay in stays]
        before, after = ((counts, np.full(len(counts), SLICE_FRAMES)) for counts in hits)
        found.append(upset_length_s(before, after, SLICE_S).seconds)
    return np.array(found)


def test_a_jet_that_only_wanders_shows_no_upset():
    assert not lengths_s(60).any()


@pytest.mark.parametrize("held_s", [0.5, 2, 5])
def test_an_upset_that_holds_is_measured_to_its_end(held_s):
    found = lengths_s(10, upset=-0.69, upset_shape="holds", upset_s=(held_s, held_s))
    assert held_s - 0.1 <= np.median(found) <= 1.3 * held_s + 0.2


def test_an_upset_that_decays_is_measured_until_little_is_left():
    assert 1.5 <= lengths_s(10, upset=-0.69, upset_s=(1, 1)).max() <= 6


def test_a_level_that_does_not_come_back_takes_the_whole_stay():
    assert lengths_s(5, factor=0.4).min() >= 7.5


def measured(moves, after_epoch=-1):
    memory = KnobMemory({"valve": KnobConfig()})
    memory.measured["valve"] = Measured(0.8, moves, after_epoch)
    return memory


def test_a_measured_knob_waits_for_its_upset_and_counts_the_chance_of_a_longer_one():
    bound = measured(59).bound(["valve"], 5)
    assert (bound.wait_s, bound.risk) == (0.8, pytest.approx(1 / 60))
    assert measured(20).bound(["valve"], 5) == PRESUMED_UPSET


@pytest.mark.parametrize(
    ("held_s", "after_epoch", "revoked"), [(6.0, -1, 6.0), (0.7, -1, None), (6.0, 3, None)]
)
def test_only_a_longer_upset_that_comes_later_revokes_a_measurement(held_s, after_epoch, revoked):
    memory = measured(59, after_epoch)
    memory.learn({"valve": {3: Move(20.0, jumped=True, held_s=held_s, sudden=True)}})
    assert memory.revoked("valve") == revoked
    assert memory.bound(["valve"], 5).wait_s == (8.0 if revoked else 0.8)
