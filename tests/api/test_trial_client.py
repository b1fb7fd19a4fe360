"""A trial as its client sees it."""

import threading

import pytest
from msgspec.structs import replace

import beamloop
from beamloop.api.client.transport import Transport
from beamloop.api.wording.trial_wording import with_report
from beamloop.errors import InputError
from beamloop.model.results import Interval, Result, Verdict
from beamloop.model.trials import Trial, TrialRequest
from tests.api.support import wait_until


def test_an_error_of_beamloops_own_in_progress_first_leads_back(hutch):
    def progress(trial):
        if trial.state == "running" and hutch.instrument.orders:
            client.epoch(10**6)

    with beamloop.connect(hutch.urls) as client:
        with pytest.raises(InputError, match="no epoch"):
            client.try_setting(jet_um=0.01, progress=progress)
        trial = client.get("trials/newest", Trial)
    assert (trial.state, trial.ending, hutch.instrument.values["jet_um"]) == ("ended", "cancelled", 0)


def test_a_trial_is_refused_if_results_stay_stale_and_not_if_one_is_late(hutch):
    with beamloop.connect(hutch.urls) as client:
        hutch.publishing = False
        # `current()` adds the request's time to the age, and so turns stale before the API's own copy does.
        wait_until(lambda: client.get("epochs/current", Result).edge.stale)
        with pytest.raises(InputError, match="No fresh frames"):
            client.try_setting(jet_um=0.01, max_moves=4)
        assert hutch.instrument.orders == []
        threading.Timer(0.2, setattr, (hutch, "publishing", True)).start()
        assert client.try_setting(jet_um=0.01, max_moves=4).ending == "limit"


def test_a_trial_runs_on_results_that_are_late_but_gain_frames(hutch):
    hutch.shown = lambda result: replace(result, edge=replace(result.edge, age_s=3.0, stale=True))
    with beamloop.connect(hutch.urls) as client:
        wait_until(lambda: client.current().edge.stale)
        assert client.try_setting(jet_um=0.01, max_moves=4).ending == "limit"


@pytest.mark.parametrize(
    ("ratio", "bound"),
    [
        (Interval(0.004, 0.001, 0.02), "surely below -90.0%"),
        (Interval(200, 50, 900), "surely above +900.0%"),
        (Interval(1, 0.01, 100), "not bounded"),
    ],
)
def test_a_very_large_change_has_a_bound(ratio, bound):
    trial = Trial(TrialRequest("t", 0), {"a": 1.0}, {"a": 2.0}, verdict=Verdict(change={"yield": ratio}))
    assert with_report(trial).report[1].endswith(f"and {bound}.")


def test_a_move_follows_a_trial_without_a_look(hutch):
    with beamloop.connect(hutch.urls) as client:
        trial = client.try_setting(jet_um=0.01, max_moves=4)
        assert client.steer(jet_um=1).status == "accepted"
        assert client.last_command.epoch == trial.epoch


def test_a_client_does_not_wait_for_an_api_that_hangs_to_show_that_it_is_there(hutch, monkeypatch):
    exchange, hung, over, waited = Transport._exchange, "http://127.0.0.1:1", threading.Event(), []

    def hang_on_holds(transport, url, path, body):
        if url == hung and path.endswith("/hold"):
            waited.append(threading.current_thread() is threading.main_thread())
            over.wait(5)
            raise TimeoutError
        return exchange(transport, hutch.urls[0], path, body)

    monkeypatch.setattr(Transport, "_exchange", hang_on_holds)
    with beamloop.connect([hung, *hutch.urls]) as client:
        ending = client.try_setting(jet_um=0.01, max_moves=4).ending
    over.set()
    assert ending == "limit" and waited and not any(waited)
