"""Bluesky and the result PV against the real agent: a reading is of its own position, and is fresh or fails."""

import math
import time
from itertools import permutations

import pytest
from bluesky import RunEngine
from bluesky.plans import scan
from msgspec.structs import replace

import beamloop
from beamloop.adapters.result_pv import fields_of
from beamloop.adapters.scans import Verdicts, find_best
from beamloop.errors import Refused
from beamloop.model.results import Coverage, IndexingState, Interval
from tests.api.hutch import RATE_HZ
from tests.api.situations import situation_of
from tests.api.support import make_result, make_verdict, wait_until


def without_yield(result, *, has_cell):
    remote = replace(result.remote, yield_=None, index_rate=None)
    verdict = replace(result.verdict, yield_="undecided")
    return replace(result, remote=remote, verdict=verdict, indexing=IndexingState(has_cell=has_cell))


def with_stale_yield(result):
    return replace(result, remote=replace(result.remote, stale=True, age_s=9.0))


def search(hutch, most_s):
    verdicts = Verdicts(beamloop.connect(hutch.urls), least_s=0, most_s=most_s)
    engine = RunEngine(context_managers=[], call_returns_result=True)
    return engine(find_best(verdicts, verdicts.knobs["jet_um"], [1, 3, 2])).plan_result


def test_without_a_cell_the_best_position_is_found_by_hit_rate(hutch):
    hutch.shown = lambda result: without_yield(result, has_cell=False)
    assert (search(hutch, 20), hutch.instrument.values["jet_um"]) == (3, 3)


def undecided(yields, share_with_beam=lambda place: 1.0):
    """Results with these yields at `jet_um` 1, 2 and 3, of which no two can be told apart."""

    def shown(result):
        place = round(result.setting["jet_um"])
        value = yields[place - 1]
        rate, hits = Interval(value, value / 9, 1.0), round(1000 * value * share_with_beam(place))
        edge = replace(result.edge, coverage=Coverage(1000, 1000, None), hits=hits, hit_rate=rate)
        return replace(result, edge=edge, remote=replace(result.remote, yield_=rate))

    return shown


@pytest.mark.parametrize("yields", list(permutations([0.004, 0.06, 0.1])))
def test_undecided_positions_are_chosen_by_their_figures_and_the_doubt_is_told(hutch, yields, caplog):
    hutch.shown, hutch._verdict = undecided(yields), lambda _, against: make_verdict(against.number)
    assert search(hutch, 1) == hutch.instrument.values["jet_um"] == 1 + yields.index(0.1)
    assert "not surely better" in caplog.text


def test_a_beam_trip_does_not_cost_an_undecided_position_its_lead(hutch):
    hutch.shown = undecided([0.2, 0.1, 0.01], lambda place: 0.3 if place == 1 else 1.0)
    hutch._verdict = lambda _, against: make_verdict(against.number)
    assert search(hutch, 1) == 1


def test_a_search_that_indexed_nothing_names_no_best(hutch):
    hutch.shown, hutch._verdict = undecided([0.0] * 3), lambda _, against: make_verdict(against.number)
    with pytest.raises(Refused, match="no yield at any position"):
        search(hutch, 1)


def test_a_sure_choice_comes_without_a_doubt(hutch, caplog):
    assert search(hutch, 20) == 3 and "not surely better" not in caplog.text


def test_a_search_that_measured_nothing_fails_and_names_no_best(hutch):
    hutch.shown = lambda it: replace(
        without_yield(it, has_cell=True), edge=replace(it.edge, hits=0), verdict=make_result().verdict
    )
    with pytest.raises(Refused, match="no yield at any position"):
        search(hutch, 20)
    assert [order["jet_um"] for order in hutch.instrument.orders] == [1, 3, 2]


def test_a_trigger_right_after_an_outside_move_reads_the_new_position(hutch):
    verdicts = Verdicts(beamloop.connect(hutch.urls), least_s=0, most_s=20)
    hutch.shown = lambda result: replace(result, edge=replace(result.edge, age_s=0.4))
    wait_until(lambda: verdicts.client.current().edge.age_s >= 0.4)
    hutch.publishing = False
    hutch.instrument.turn({"jet_um": 5.0})
    status = verdicts.trigger()
    hutch.settled(verdicts.client.current().epoch)
    hutch.publishing = True
    assert status.exception(30) is None
    assert verdicts.result.setting["jet_um"] == 5


def test_a_trigger_ends_by_most_s_however_long_least_s_is(hutch):
    verdicts, began_s = Verdicts(beamloop.connect(hutch.urls), least_s=20, most_s=1), time.monotonic()
    verdicts.trigger().exception(30)
    assert time.monotonic() - began_s < 10


def test_a_trigger_fails_on_a_stale_yield_unless_it_is_after_hits(hutch):
    hutch.shown, client = with_stale_yield, beamloop.connect(hutch.urls)
    assert "stale" in str(Verdicts(client, least_s=0, most_s=2).trigger().exception(30))
    verdicts = Verdicts(client, metric="hit_rate", least_s=0)
    assert verdicts.trigger().exception(30) is None
    assert str(verdicts.read()["beamloop_yield"]["value"]) == "nan"


@pytest.mark.parametrize(
    ("warning", "severity", "codes"),
    [
        ("earlier: text", 0, []),
        ("salt: text", 0, ["stray_spots"]),
        ("ice: text", 1, ["ice"]),
        ("lost: text", 2, ["data_lost"]),
    ],
)
def test_the_pv_has_the_severity_of_the_worst_condition(warning, severity, codes):
    result = make_result(warnings=(warning,))
    fields = fields_of(result, situation_of(result=result))
    assert (fields["alarm"]["severity"], fields["conditions"], fields["warnings"]) == (
        severity,
        codes,
        [warning],
    )


def test_the_pv_is_invalid_while_the_conditions_are_not_known():
    assert fields_of(make_result(), None)["alarm"] == {"severity": 3, "message": "conditions unknown"}


def test_the_pv_is_invalid_while_its_yield_is_stale():
    fresh, stale = (fields_of(it, situation_of()) for it in (make_result(), with_stale_yield(make_result())))
    assert [(it["alarm"]["severity"], it["stale"]) for it in (fresh, stale)] == [(0, False), (3, True)]


def test_the_pv_names_the_sample():
    fields = fields_of(make_result(setting={"jet_um": 5.0, "sample": "thaumatin"}), None)
    assert (fields["knob_names"], fields["knob_values"]) == (["jet_um"], [5.0])
    assert (fields["named_knobs"], fields["named_values"]) == (["sample"], ["thaumatin"])


def readings_of(verdicts, plan):
    readings = []
    RunEngine(context_managers=[])(plan, lambda name, it: name == "event" and readings.append(it["data"]))
    return [{key.removeprefix(f"{verdicts.name}_"): it for key, it in each.items()} for each in readings]


def test_a_step_of_two_knobs_is_judged_against_the_setting_before_both(hutch):
    first = hutch.settled().number
    verdicts = Verdicts(beamloop.connect(hutch.urls), least_s=0.2)
    wait_until(lambda: verdicts.client.current().edge.coverage.captured)
    knobs = verdicts.knobs
    one, two = readings_of(verdicts, scan([verdicts], knobs["jet_um"], 1, 2, knobs["dilution"], 3, 4, 2))
    assert [(it["against"], it["yield_verdict"]) for it in (one, two)] == [
        (first, "better"),
        (one["epoch"], "better"),
    ]


def test_a_reading_without_a_comparison_outlasts_the_wait_of_its_move(hutch):
    hutch.shown = lambda result: replace(result, rate_hz=RATE_HZ, verdict=replace(result.verdict, wait_s=2.0))
    verdicts = Verdicts(beamloop.connect(hutch.urls), least_s=0.5)
    verdicts.against = -1
    [reading] = readings_of(verdicts, scan([verdicts], verdicts.knobs["jet_um"], 1, 1, 1))
    assert reading["captured"] >= 2.5 * RATE_HZ


def test_the_first_position_of_a_search_is_watched_for_as_long_as_a_close_call(hutch):
    verdicts = Verdicts(beamloop.connect(hutch.urls), least_s=0, most_s=3)
    first, _ = readings_of(verdicts, find_best(verdicts, verdicts.knobs["jet_um"], [1, 2]))
    assert first["captured"] >= RATE_HZ and verdicts.least_s == 0


@pytest.mark.parametrize("most_s", [math.inf, 3600])
def test_a_search_with_all_the_time_in_the_world_leaves_its_first_position(hutch, monkeypatch, most_s):
    monkeypatch.setattr("beamloop.adapters.scans.plans.MOST_S", 1.0)
    hutch.shown = lambda result: without_yield(result, has_cell=False)
    assert search(hutch, most_s) == 3
