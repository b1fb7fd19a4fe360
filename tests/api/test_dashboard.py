"""The dashboard in a real browser, with a scripted ledger and agent. test_demo.py has it on a real cluster."""

import pytest
from playwright.sync_api import expect

from tests.api.support import make_verdict, wait_until

pytestmark = pytest.mark.system

MARKUP = "<img src=x onerror=\"document.title='markup'\">"


def test_it_answers_first_keeps_names_as_text_and_turns_stale_on_its_own_timer(beamline, page):
    verdict = make_verdict(0, hit_rate="better", yield_="worse")
    setting = {"jet_um": 5.0, "sample": MARKUP}
    beamline.shown = {"epoch": 2, "setting": setting, "verdict": verdict, "warnings": (f"ice: {MARKUP}",)}
    page.goto(beamline.urls[0])
    expect(page.locator("#headline")).to_have_text("▼Worsemore hits, but fewer indexed")
    expect(page.locator("#change")).to_have_text(f"jet_um 0 → 5 · sample default → {MARKUP}")
    expect(page.locator("#conditions")).to_contain_text(MARKUP)
    expect(page.locator("#epochs tbody tr")).to_have_count(2)
    expect(page.locator("#conditions")).to_contain_text("nearly full")
    expect(page.locator("#freshness")).to_contain_text("LIVE")
    assert page.locator("img").count() == 0

    beamline.publishing = False
    expect(page.locator("#freshness")).to_contain_text("STALE")
    beamline.publishing = True
    expect(page.locator("#freshness")).to_contain_text("LIVE")
    beamline.stop("api0")
    expect(page.locator("body.stale #freshness")).to_contain_text("DISCONNECTED")
    beamline.start("api0")
    expect(page.locator("body:not(.stale) #freshness")).to_contain_text("LIVE")


def test_it_does_not_offer_to_go_back_to_a_setting_that_was_just_beaten(beamline, page):
    summary = {"best_epoch": 0, "indexed_so_far": 5, "multi_lattice_share": None}
    page.route("**/summary?*", lambda route: route.fulfill(json=summary))
    beamline.shown = {"epoch": 2, "setting": {"jet_um": 5.0}, "verdict": make_verdict(0)}
    page.goto(beamline.urls[0])
    expect(page.locator("#use-best")).to_be_visible()
    beamline.shown = beamline.shown | {"verdict": make_verdict(0, yield_="better")}
    expect(page.locator("#use-best")).to_be_hidden()


def test_steering_with_tokens_a_rejection_and_a_lost_reply(secure, page):
    def sign_in(token):
        page.fill("#token", token)
        page.press("#token", "Enter")

    page.goto(secure.urls[0])
    sign_in(secure.credentials.view_token)
    expect(page.locator("#title")).to_have_text("First setting")
    page.fill("[name=jet_um]", "7")
    page.click("#move")
    expect(page.locator("#reply")).to_contain_text("This token is for viewing")
    sign_in(secure.credentials.steer_token)

    secure.shown = {"epoch": 2}  # Somebody else moves while this person is still at the form.
    expect(page.locator("#where")).to_contain_text("epoch 2")
    page.click("#move")
    expect(page.locator("#reply")).to_contain_text("Rejected, and nothing was moved. Epoch 0 is outdated")

    secure.replies_to_lose = 10**6
    page.click("#move")
    wait_until(lambda: len(secure.replies) == 2)
    expect(page.locator("#reply")).to_contain_text("may or may not have moved")
    secure.replies_to_lose = 0
    # "Accepted" shows only for a moment.
    expect(page.locator("#reply")).to_contain_text("The move has settled")
    expect(page.locator("#change")).to_have_text("jet_um 0 → 7")
    assert [reply.status for reply in secure.replies.values()] == ["rejected", "accepted"]


def test_stop_reaches_the_newest_epoch_while_results_stand_still(beamline, page):
    page.goto(beamline.urls[0])
    expect(page.locator("#title")).to_have_text("First setting")
    beamline.publishing = False
    beamline.shown["epoch"] = 1
    page.click("#stop")
    expect(page.locator("#reply")).to_contain_text("The motors have stopped")
    assert [request.command.epoch for request in beamline.received] == [0, 1]


def test_going_back_names_the_settings_that_the_form_cannot_move(beamline, page):
    summary = {"best_epoch": 0, "indexed_so_far": 5, "multi_lattice_share": None}
    page.route("**/summary?*", lambda route: route.fulfill(json=summary))
    beamline.shown = {"epoch": 2, "setting": {"jet_um": 0.0, "min_peaks": 20.0}, "verdict": make_verdict(0)}
    page.goto(beamline.urls[0])
    page.click("#use-best")
    expect(page.locator("#reply")).to_contain_text("It also had min_peaks 12:")


def test_a_threshold_that_is_back_at_its_default_is_the_same_setting(beamline, page):
    summary = {"best_epoch": 0, "indexed_so_far": 5, "multi_lattice_share": None}
    page.route("**/summary?*", lambda route: route.fulfill(json=summary))
    beamline.shown = {"epoch": 2, "setting": {"jet_um": 0.0, "min_peaks": 12.0}, "verdict": make_verdict(0)}
    page.goto(beamline.urls[0])
    expect(page.locator("#best")).to_have_text("★ This is the best setting so far.")
    expect(page.locator("#use-best")).to_be_hidden()


def test_the_choice_of_the_photon_energy_is_sent_once(beamline, page):
    page.goto(beamline.urls[0])
    expect(page.locator("#title")).to_have_text("First setting")
    page.click("#correcting summary")
    page.select_option("#reindex-energy", "geometry")
    page.click("#reindex button")
    expect(page.locator("#reindex-energy")).to_have_value("")
    expect(page.locator("#where")).to_contain_text("epoch 2")
    page.click("#reindex button")
    wait_until(lambda: len(beamline.received) == 2)
    assert [it.command.reindex.energy_from for it in beamline.received] == ["geometry", None]
