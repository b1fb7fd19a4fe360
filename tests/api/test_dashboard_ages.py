"""Each figure shown belongs to one epoch and one indexing version, and turns grey when its own source is stale."""

import pytest
from msgspec.structs import replace
from playwright.sync_api import expect

from beamloop.model.results import IndexingState, Interval
from tests.api.support import make_verdict

pytestmark = pytest.mark.system

GREY, BRIGHT = ("filter", "grayscale(1)"), ("filter", "none")
SUMMARY = {"epoch": 0, "best_epoch": 0, "indexed_so_far": 5, "multi_lattice_share": 0.25}


def test_positions_and_the_best_setting_turn_grey_with_their_sources_and_stop_stays_put(beamline, page):
    page.route("**/summary?*", lambda route: route.fulfill(json=SUMMARY))
    page.goto(beamline.urls[0])
    expect(page.locator("#best")).to_contain_text("This is the best")
    place = page.locator("#stop").bounding_box()
    beamline.publishing = False
    for part in ("#knobs b", "#best"):
        expect(page.locator(part)).to_have_css(*GREY)
    assert page.locator("#stop").bounding_box() == place
    beamline.publishing = True
    expect(page.locator("#best")).to_have_css(*BRIGHT)
    for path in ("**/summary?*", "**/cards?*"):
        page.route(path, lambda route: route.abort())
    for part in ("#epochs", "#best"):
        expect(page.locator(part)).to_have_css(*GREY)
    expect(page.locator("#freshness")).to_contain_text("LIVE")


def test_a_move_is_told_as_settled_while_results_stand_still(hutch, page):
    page.goto(hutch.urls[0])
    expect(page.locator("#title")).to_have_text("First setting")
    hutch.publishing = False
    page.fill("[name=jet_um]", "7")
    page.click("#move")
    expect(page.locator("#reply")).to_have_text("✓ The move has settled.")


def test_coverage_and_diffraction_change_over_with_the_epoch(beamline, page):
    page.set_viewport_size({"width": 1600, "height": 3000})
    page.route("**/summary?*", lambda route: route.fulfill(json=SUMMARY))
    page.route("**/epochs/*/hit", lambda it: it.fulfill(status=400, json={"detail": it.request.url[-13:]}))
    page.goto(beamline.urls[0])
    expect(page.locator("#insight")).to_contain_text("25.0% with several lattices")
    expect(page.locator("#hit-caption")).to_contain_text("epochs/0/")
    page.route("**/cards?*", lambda route: route.abort())
    beamline.shown = {"epoch": 2}
    expect(page.locator("#where")).to_contain_text("epoch 2")
    assert page.inner_text("#insight") == ""
    assert "epochs/0/" not in page.inner_text("#hit-caption")


def test_a_correction_is_named_and_no_tile_mixes_two_indexing_versions(beamline, page):
    beamline.shown = {"epoch": 0, "indexing": IndexingState(next_version=1)}
    page.goto(beamline.urls[0])
    expect(page.locator("#epochs")).to_contain_text("indexing again")
    verdict = replace(make_verdict(0), change={"yield": Interval(0.92, 0.8, 1.1)}, indexing_versions=(0, 1))
    beamline.shown = {"epoch": 1, "cause": "c1", "verdict": verdict}
    expect(page.locator("#change")).to_contain_text("the geometry or the cell was corrected")
    expect(page.locator("#metrics .of-hit_rate")).to_contain_text("was 20.0%")
    assert "was" not in page.inner_text("#metrics .of-yield")
    page.locator("#comparison").scroll_into_view_if_needed()
    expect(page.locator("#compared-note")).to_be_visible()


def test_a_mistyped_steering_token_does_not_replace_the_viewing_token(secure, page):
    def sign_in(token):
        page.fill("#token", token)
        page.press("#token", "Enter")

    page.goto(secure.urls[0])
    sign_in(secure.credentials.view_token)
    page.fill("[name=jet_um]", "7")
    expect(page.locator("#title")).to_have_text("First setting")
    page.click("#move")
    sign_in("mistyped")
    expect(page.locator("#sign-in-why")).to_contain_text("not this cluster's")
    secure.shown = {"epoch": 2}
    expect(page.locator("#epochs tbody tr")).to_have_count(2)
