"""Commissioning, against a jet whose upsets and lag are known, and the keeping of its outcome."""

from random import Random
from types import SimpleNamespace

import numpy as np
import pytest
from msgspec.structs import replace

import beamloop
from beamloop.api.commissioning.plan import plan_for
from beamloop.api.commissioning.procedure import Procedure
from beamloop.api.commissioning.step_lag import Stay
from beamloop.api.commissioning.weak_upsets import mean_upset_s
from beamloop.api.documents import Instrument
from beamloop.control.commissioned import Commissioning
from beamloop.errors import InputError, Refused
from beamloop.ledger.queries.slices import Slices
from tests.api.hutch import Hutch
from tests.api.support import make_result

SLICE_S, FRAMES_A_SLICE = 0.1, 1000
INSTRUMENT = Instrument(
    10_000, {"jet_um": (-100.0, 100.0), "nozzle_um": (1.0, 9.0), "well": None}, ["nozzle_um"], {"jet_um": 0.1}
)
CURRENT = make_result(1, 0, setting={"jet_um": 0.0, "nozzle_um": 5.0, "well": "A1"})


class Jet:
    """In place of a client. Away from 0, the hit rate is `factor` times higher. Each stay is there at once."""

    def __init__(self, upset_s=lambda move: 0.0, late_s=0.0, factor=2.0, hit_rate=0.2, depth=0.4):
        self._depth, self._is_stopped = depth, False
        self.positions, self.warnings, self.fails_at = [0.0], (), {}
        self._upset_s, self._late_s, self._factor, self._hit_rate = upset_s, late_s, factor, hit_rate
        self._random, self._hits = np.random.default_rng(5), {}

    def count_decisions(self):
        return 7

    def current(self):
        setting = {"jet_um": self.positions[-1]}
        return SimpleNamespace(
            epoch=len(self.positions) - 1, kind="steady", setting=setting, warnings=self.warnings
        )

    def epoch(self, _):
        return self.current()

    def follow(self, timeout_s):
        yield self.current()

    def prepare_move(self, targets, epoch, decisions):
        assert decisions == 7
        if self._is_stopped:  # The agent rejects a move that is dated before a Stop.
            raise Refused("A stop has overtaken it.")
        return lambda: self.positions.append(targets["jet_um"])

    def wait_for_move(self, _):
        if error := self.fails_at.pop(len(self.positions), None):
            self._is_stopped = isinstance(error, Refused)
            raise error

    def retry(self):
        pass

    def get(self, path, _):
        number, first = int(path.split("/")[1]), int(path.partition("=")[2])
        hits = self._hits.setdefault(number, self._stay(number))[first:].tolist()
        return Slices(SLICE_S, hits, [FRAMES_A_SLICE] * len(hits), 0, False)

    def _stay(self, number):
        times_s = np.arange(170) * SLICE_S
        old, new = (self._factor if self.positions[each] else 1.0 for each in (max(number - 1, 0), number))
        is_step = number <= 4
        level = np.where(times_s < self._late_s * is_step - 0.01, old, new)
        upset = np.where(
            times_s < (0 if is_step else self._upset_s(number // 2 - 2)) - 0.01, self._depth, 1.0
        )
        return self._random.binomial(FRAMES_A_SLICE, self._hit_rate * level * upset)


class JetWithUpsetIndexing(Jet):
    """Its upsets leave the hit rate alone. Twenty hits of each slice have an outcome, except in the newest slices."""

    draw = 0

    def get(self, path, _):
        number, first = int(path.split("/")[1]), int(path.partition("=")[2])
        random, times_s = np.random.default_rng([self.draw, number]), np.arange(170) * SLICE_S
        is_upset = times_s < (number > 4) * self._upset_s(number // 2 - 2) - 0.01
        answered = 20 * (np.arange(170) % 40 < 38)
        hits, indexed = (
            random.binomial(FRAMES_A_SLICE, 0.2, 170),
            random.binomial(answered, 0.7 * self._depth**is_upset),
        )
        columns = (it[first:].tolist() for it in (hits, np.full(170, FRAMES_A_SLICE), answered, indexed))
        return Slices(SLICE_S, next(columns), next(columns), 0, False, *columns)


class JetThatRisesUpset(Jet):
    """Only a motion upwards upsets it."""

    def _stay(self, number):
        rose = self.positions[number] > self.positions[max(number - 1, 0)]
        upset = np.where(np.arange(170) * SLICE_S < rose * self._upset_s(0) - 0.01, self._depth, 1.0)
        return self._random.binomial(FRAMES_A_SLICE, self._hit_rate * upset)


def commission(jet, to=()):
    return Procedure(jet, plan_for("jet_um", INSTRUMENT, CURRENT, to, 39, 4.0), lambda _: None).run()


@pytest.mark.parametrize("to", [(), (12,), (-12,), (12, 20), (12, -1)])
def test_both_directions_are_watched(to):
    outcome = commission(jet := JetThatRisesUpset(lambda _: 2.0), to)
    assert outcome.holds and 2.0 <= outcome.upset_s <= 2.6 and jet.positions[-1] == 0


def test_an_upset_that_follows_every_move_and_outlasts_two_stays_is_not_taken_for_the_level():
    class AlwaysUpset(Jet):
        def _stay(self, number):
            is_upset = (np.arange(170) * SLICE_S < 8.5) & (number > 0)
            return self._random.binomial(FRAMES_A_SLICE, self._hit_rate * self._depth**is_upset)

    outcome = commission(AlwaysUpset())
    assert not outcome.holds or outcome.upset_s >= 8.5


def test_the_mean_of_a_few_stays_shows_no_upset_that_is_not_there():
    random = np.random.default_rng(0)
    stays = [
        [Stay(hits, np.full(80, 1000)) for hits in it] for it in random.binomial(1000, 0.2, (500, 10, 80))
    ]
    assert sum(mean_upset_s(some, SLICE_S) > 0 for some in stays) <= 1


@pytest.mark.parametrize(("left_at", "ends_at"), [(12.0, 0.0), (30.0, 30.0)])
def test_after_a_new_series_the_knob_goes_back_unless_somebody_else_has_moved_it(left_at, ends_at):
    class Interrupted(Jet):
        def get(self, path, kind):
            if len(self.positions) > 5 and self.positions[-1] == 12:
                self.positions[-1] = left_at
                return Slices(SLICE_S, [], [], 0, True)
            return super().get(path, kind)

    with pytest.raises(Refused, match="ended early") as refusal:
        commission(jet := Interrupted(), (12,))
    assert jet.positions[-1] == ends_at and ("not been taken back" in str(refusal.value)) == bool(ends_at)


def test_it_finds_the_longest_upset_and_the_lag_and_comes_back_from_both_sides():
    jet = Jet(upset_s=lambda move: {7: 1.6, 20: 0.7}.get(move, 0.0), late_s=0.8)
    jet.warnings = ("counter: lag: Frames are saved before the counter has counted them.",)
    outcome = commission(jet)
    assert outcome.holds and outcome.moves == 39
    assert 1.6 <= outcome.upset_s <= 2.0 and 0.8 <= outcome.lag_s <= 1.0
    assert set(jet.positions) == {-10.0, 0.0, 10.0} and jet.positions[-1] == 0
    assert "1 in 40" in " ".join(outcome.report) and jet.warnings[0] in outcome.report


_TAKEN_FOR_WANDER = pytest.mark.xfail(
    strict=True, reason="N3923: one dip among few counts may pass for wander."
)


@pytest.mark.parametrize(
    ("upset_s", "depth", "least_s", "most_s", "most_missed"),
    [
        (lambda move: 0.0, 1.0, 0.0, 0.0, 0),
        (lambda move: 1.5 * (move == 7), 0.4, 1.5, 2.2, 2),
        pytest.param(lambda move: 1.5 * (move == 7), 0.4, 1.5, 2.2, 0, marks=_TAKEN_FOR_WANDER),
        (lambda move: 1.2, 0.85, 1.2, 2.0, 0),
    ],
)
def test_an_upset_of_the_indexing_rate_alone_is_found(
    monkeypatch, upset_s, depth, least_s, most_s, most_missed
):
    missed = 0
    for draw in range(20):  # Of the frames, and of the order of the moves.
        monkeypatch.setattr("beamloop.api.commissioning.plan.random", Random(draw))
        (jet := JetWithUpsetIndexing(upset_s, depth=depth)).draw = draw
        outcome = commission(jet)
        missed += outcome.upset_s < least_s
        assert outcome.holds and outcome.upset_s <= most_s and missed <= most_missed, draw
        assert "only the resolution" in " ".join(outcome.report)


def test_it_says_so_if_no_hits_were_indexed():
    assert "too few hits were indexed" in " ".join(commission(Jet()).report)


def test_an_upset_that_is_too_weak_for_one_move_is_found_in_the_mean_of_all():
    outcome = commission(Jet(upset_s=lambda move: 1.2, depth=0.9))
    assert outcome.holds and 1.2 <= outcome.upset_s <= 2.0


def test_an_upset_that_outlasts_the_stay_is_watched_to_its_end_and_an_unseen_lag_is_named():
    outcome = commission(Jet(upset_s=lambda move: 5.0 * (move == 3), factor=1.0))
    assert outcome.holds and 5.0 <= outcome.upset_s <= 6.5
    assert outcome.lag_s is None and "could not see the sample's lag" in " ".join(outcome.report)


@pytest.mark.parametrize(
    ("jet", "words"),
    [
        (lambda: Jet(upset_s=lambda move: 60.0 * (move == 2)), "did not come back"),
        (lambda: Jet(hit_rate=0.0005), "too few hits"),
    ],
)
def test_there_is_no_bound_if_an_upset_may_have_been_missed(jet, words):
    outcome = commission(jet())
    assert not outcome.holds and outcome.upset_s is None and words in outcome.report[0]


def test_ctrl_c_takes_the_knob_back_but_after_a_stop_nothing_moves():
    (jet := Jet()).fails_at = {2: KeyboardInterrupt()}
    with pytest.raises(KeyboardInterrupt):
        commission(jet)
    assert jet.positions == [0.0, 10.0, 0.0]
    (jet := Jet()).fails_at = {2: Refused("It was stopped.")}
    with pytest.raises(Refused):
        commission(jet)
    assert jet.positions == [0.0, 10.0]


@pytest.mark.parametrize(
    ("knob", "to", "moves", "words"),
    [
        ("lens", (), 59, "no knob"),
        ("nozzle_um", (), 59, "A person sets"),
        ("well", (), 59, "takes a name"),
        ("jet_um", ("101",), 59, "from -100 to 100"),
        ("jet_um", ("nan",), 59, "from -100 to 100"),
        ("jet_um", ("far",), 59, "from -100 to 100"),
        ("jet_um", (0.05,), 59, "already"),
        ("jet_um", (), 38, "39 to"),
    ],
)
def test_a_plan_that_cannot_work_is_refused_before_anything_moves(knob, to, moves, words):
    with pytest.raises(InputError, match=words):
        plan_for(knob, INSTRUMENT, CURRENT, to, moves, 8.0)


def test_the_cluster_keeps_an_outcome_until_it_is_forgotten(tmp_path):
    with Hutch(tmp_path) as hutch, beamloop.connect(hutch.urls) as client:
        hutch.settled()
        kept = client._keep_commissioning(Commissioning("dilution", 0.7, 59))
        assert client.commissioned() == {"dilution": kept} and kept.holds
        for wrong in (replace(kept, moves=5), replace(kept, knob="lens")):
            with pytest.raises(InputError):
                client._keep_commissioning(wrong)
        client.forget_commissioning("dilution")
        assert not client.commissioned()["dilution"].holds
