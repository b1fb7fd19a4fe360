"""Viewers that outlast a pause of the whole cluster, or the cluster itself."""

import time

import pytest
from playwright.sync_api import expect

import beamloop
from beamloop.api.client.known_epochs import KnownEpochs, Mark
from beamloop.api.held import StreamClock
from tests.api.shift import ShiftBeamline
from tests.api.support import free_address


def test_a_stream_that_was_slow_to_open_is_opened_again_ever_less_often():
    clock, waits = StreamClock(0.0), []
    for opening_s in (4, 0.3, 0.3, 0.01, 4):
        clock.reopen(100.0)
        assert clock.sent_s(7.0, 100.0 + opening_s) == 100.0
        waits.append(clock.reopen_at_s - 100.0 - opening_s)
    assert waits == pytest.approx([0.25, 0.5, 1, float("inf"), 0.25])


def test_a_client_is_fresh_again_after_a_pause_of_the_cluster(tmp_path):
    with ShiftBeamline(tmp_path) as beamline, beamloop.connect(beamline.ready().urls) as client:
        results = client.watch(30)
        first = next(results).version
        assert any(result.version > first + 5 for result in results)
        # The client gives up a silent stream after 0.75 s, so its last request has waited for over half a second.
        beamline.pause(2.15)
        assert any(result.edge.stale for result in results)
        assert any(result.edge.age_s < 0.4 for result in results)


@pytest.mark.system
def test_the_page_is_live_again_after_a_pause_of_the_cluster(tmp_path, page):
    with ShiftBeamline(tmp_path) as beamline:
        page.goto(beamline.ready().urls[0])
        expect(page.locator("#freshness")).to_contain_text("LIVE")
        beamline.pause(4)
        expect(page.locator("body.stale")).to_be_attached()
        expect(page.locator("#freshness")).to_contain_text("LIVE", timeout=20_000)


def test_a_client_follows_a_new_cluster_but_moves_nothing_in_it_unseen(tmp_path):
    address = free_address()
    with beamloop.connect(address) as client:
        with ShiftBeamline(tmp_path / "old", api=address, experiment="old") as old:
            old.version = 10**6
            old.ready()
            assert any(result.version > 10**6 for result in client.watch(60))
        with ShiftBeamline(tmp_path / "new", api=address, experiment="new") as new:
            new.ready()
            assert "Another experiment" in client.steer(jet_um=5).reason
            assert new.received == []
            assert client.current().experiment == "new"
            assert client.steer(jet_um=5).status == "accepted"
            assert new.received[0].command.after is None


def test_a_stop_reaches_a_cluster_whose_epoch_is_lower_than_the_one_held(tmp_path):
    address = free_address()
    with beamloop.connect(address) as client:
        with ShiftBeamline(tmp_path / "old", [1, 1], address, experiment="old") as old:
            old.ready()
            assert client.current().epoch == 4
        with ShiftBeamline(tmp_path / "new", api=address, experiment="new") as new:
            new.ready()
            assert client.steer(stop=True).status == "accepted"


@pytest.mark.system
def test_the_page_follows_a_new_cluster_and_stops_its_motors_even_before_that(tmp_path, page):
    address = free_address()
    with ShiftBeamline(tmp_path / "old", [1, 1], address, experiment="old") as old:
        old.version = 10**6
        page.goto(old.ready().urls[0])
        expect(page.locator("#epochs tbody tr")).to_have_count(3)
        page.fill("[name=jet_um]", "7")
        page.route("**/{stream,cards?*}", lambda route: route.abort())
    with ShiftBeamline(tmp_path / "new", api=address, experiment="new") as new:
        new.ready()
        page.click("#move")
        expect(page.locator("#reply")).to_contain_text("Rejected, and nothing was moved. Another experiment")
        page.click("#stop")
        expect(page.locator("#reply")).to_contain_text("Accepted")
        assert [(it.command.stop, it.command.epoch) for it in new.received] == [(True, 4), (True, 0)]
        new.shown = {"epoch": 2, "experiment": "new"}
        page.unroute_all()
        expect(page.locator("#where")).to_contain_text("epoch 2 ")
        expect(page.locator("#epochs tbody tr")).to_have_count(2)
        expect(page.locator("[name=jet_um]")).to_have_value("")


def test_a_client_moves_again_after_a_look_at_a_cluster_that_went_back_to_a_backup(tmp_path):
    address = free_address()
    with beamloop.connect(address) as client:
        with ShiftBeamline(tmp_path / "old", [1, 1], address) as old:
            old.ready()
            assert client.steer(jet_um=5).status == "accepted"
        with ShiftBeamline(tmp_path / "new", api=address) as new:
            new.version = 10**6
            new.ready()
            assert any(result.version > 10**6 for result in client.watch(60))
            client.steer(jet_um=5)
            assert [(it.command.epoch, it.command.after) for it in new.received] == [(0, None)]


def test_a_move_is_not_issued_against_an_unseen_epoch_that_has_the_number_of_a_seen_one(tmp_path):
    address = free_address()
    with beamloop.connect(address) as client:
        with ShiftBeamline(tmp_path / "old", [1, 1], address) as old:
            old.ready()
            seen = client.current().epoch
        with ShiftBeamline(tmp_path / "new", [1, 1], address, run=9) as new:
            new.ready()
            client.steer(step={"jet_um": 5})
            assert [it.command.epoch == seen for it in new.received] == [False]


@pytest.mark.system
def test_the_page_drops_the_epochs_that_a_backup_has_undone(tmp_path, page):
    address = free_address()
    with ShiftBeamline(tmp_path / "old", [1, 1], address) as old:
        page.goto(old.ready().urls[0])
        expect(page.locator("#epochs tbody tr")).to_have_count(3)
    with ShiftBeamline(tmp_path / "new", api=address) as new:
        new.version = 10**6
        new.ready()
        expect(page.locator("#reply")).to_contain_text("gone back to a backup", timeout=20_000)
        expect(page.locator("#epochs tbody tr")).to_have_count(1)


def look_and_move_three_times(client, beamline):
    beamline.ready()
    assert client.current().epoch == 0
    assert [client.steer(jet_um=it, epoch=2 * it).status for it in range(3)] == ["accepted"] * 3


def test_a_client_forgets_its_own_moves_that_a_backup_has_undone(tmp_path):
    address = free_address()
    with beamloop.connect(address) as client:
        with ShiftBeamline(tmp_path / "old", api=address) as old:
            look_and_move_three_times(client, old)
        with ShiftBeamline(tmp_path / "new", [1], address, run=9) as new:
            new.version = 10**6
            new.ready()
            assert any(result.version > 10**6 for result in client.watch(60))
            assert client.wait_for_verdict(timeout_s=1).epoch == 2
            assert client.steer(jet_um=5).status == "accepted"
            assert [(it.command.epoch, it.command.after) for it in new.received] == [(2, None)]


def test_a_step_is_not_issued_against_an_unseen_epoch_that_has_the_number_of_an_undone_move(tmp_path):
    address = free_address()
    with beamloop.connect(address) as client:
        with ShiftBeamline(tmp_path / "old", api=address) as old:
            look_and_move_three_times(client, old)
        with ShiftBeamline(tmp_path / "new", [1, 1], address) as new:  # Its epoch 0 is the same.
            new.ready()
            assert [client.steer(step={"jet_um": 5}).status for _ in range(2)] == ["rejected"] * 2


@pytest.mark.system
def test_a_page_that_was_offline_drops_the_epochs_that_a_backup_has_undone(tmp_path, page):
    address = free_address()
    with ShiftBeamline(tmp_path / "old", [1], address) as old:
        page.goto(old.ready().urls[0])
        expect(page.locator("#epochs tbody tr")).to_have_count(2)
    with ShiftBeamline(tmp_path / "new", [2, 1], address, run=9) as new:
        new.version = 10**6
        new.ready()
        expect(page.locator("#reply")).to_contain_text("gone back to a backup", timeout=20_000)
        expect(page.locator("#epochs tbody tr")).to_have_count(3)


@pytest.mark.parametrize("undone", [[], [90]])
def test_reading_many_old_epochs_does_not_make_a_client_forget_the_newest(monkeypatch, undone):
    monkeypatch.setattr(KnownEpochs, "is_undone", lambda _, mark: mark.epoch in undone)
    known = KnownEpochs(transport=None)
    for epoch in *undone, 36, *range(0, 36, 2):
        known.note(Mark(epoch))
    assert known.highest() == Mark(36)


def test_a_result_ages_while_the_client_asks_whether_its_move_was_undone(tmp_path, monkeypatch):
    with ShiftBeamline(tmp_path, [1]) as beamline, beamloop.connect(beamline.ready().urls) as client:
        monkeypatch.setattr(KnownEpochs, "highest", lambda _: time.sleep(1.2))
        assert next(client.follow()).edge.stale
