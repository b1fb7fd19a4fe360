"""The first screen in a real browser: whether the change helped, whether frames are saved, and who must act."""

import re
from itertools import pairwise

import msgspec
import pytest
from msgspec.structs import replace
from playwright.sync_api import expect

import beamloop
from beamloop.api.conditions.documents import Answer, Condition, Event, Loss
from beamloop.api.documents import NodeReport
from beamloop.model.results import Interval
from beamloop.verdicts.explanation import TRY_ADVICE
from tests.api.shift import ShiftBeamline
from tests.api.situations import situation_of
from tests.api.support import make_result, make_verdict
from tests.api.test_dashboard_commands import press_move, shows, until

pytestmark = pytest.mark.system

ONE_OF_TWO_IS_DEAD = [
    NodeReport("edge0", "edge", "starting", alarms=("copies: No other node can take a second copy.",)),
    NodeReport("edge1", "edge", "silent"),
]
ANSWERS = ("#saving-title", "#action-title", "#title")


def tell(page, situation):
    page.route("**/conditions", lambda route: route.fulfill(body=msgspec.json.encode(situation)))


@pytest.mark.parametrize("size", [(1920, 1080), (390, 844)])
def test_an_outage_is_plain_at_a_glance_moves_nothing_and_ends_with_what_was_lost(beamline, page, size):
    page.set_viewport_size(dict(zip(("width", "height"), size, strict=True)))
    tell(page, situation_of())
    page.goto(beamline.urls[0])
    expect(page.locator("#questions b")).to_have_text(["✓ Yes", "✓ No"])
    expect(page.locator("#title")).to_have_text("First setting")
    expect(page.locator("[name=jet_um]")).to_be_visible()
    places = [page.locator(part).bounding_box() for part in ("#title", "#move")]

    tell(page, situation_of(ONE_OF_TWO_IS_DEAD))
    beamline.publishing = False
    page.evaluate("reply.append(...Array.from({ length: 40 }, () => document.createElement('hr')))")
    expect(page.locator("#saving.critical")).to_contain_text("No, new frames are not saved")
    expect(page.locator("#action.critical")).to_contain_text("No answer from edge1")
    expect(page.locator("#glimpse")).to_be_visible()
    expect(page.locator("#freshness")).to_contain_text("New frames cannot be saved")
    expect(page).to_have_title(re.compile("^ACT NOW"))
    for answer in ANSWERS:
        expect(page.locator(answer)).to_be_in_viewport(ratio=1)
    assert [page.locator(part).bounding_box() for part in ("#title", "#move")] == places
    glimpse = page.locator("#answer h2").bounding_box()
    assert glimpse["y"] + glimpse["height"] <= places[0]["y"] + 1

    outage = Event("outage", 1.7e9, 1.7e9 + 20, "Saving was at risk", loss=Loss(1234, 0))
    aftermath = Answer(
        "warning", "Earlier, saving was at risk once.", "1,234 frames of that time were not saved."
    )
    tell(page, replace(situation_of(), past=(outage,), aftermath=aftermath))
    expect(page.locator("#aftermath")).to_contain_text("1,234 frames")
    expect(page.locator("#aftermath")).to_be_in_viewport(ratio=1)
    expect(page.locator("#past-events")).to_contain_text("1,234 frames were not saved")


def test_the_verdict_fades_and_says_why_while_the_jet_is_off(beamline, page):
    jet_off = Condition("jet_off", "warning", 1.7e9, "The jet has stopped", "", "")
    tell(page, replace(situation_of(), conditions=(jet_off,)))
    page.goto(beamline.urls[0])
    expect(page.locator("#no-sample")).to_be_visible()
    expect(page.locator("#headline")).to_have_css("filter", "grayscale(1)")
    tell(page, situation_of())
    expect(page.locator("#no-sample")).to_be_hidden()
    expect(page.locator("#headline")).to_have_css("filter", "none")


def test_a_past_event_is_kept_apart_until_it_is_acknowledged(beamline, client, page):
    page.goto(beamline.urls[0])
    expect(page.locator("#title")).to_have_text("First setting")
    expect(page.locator("#now-wrong [data-code=disk_fault]")).to_contain_text("ledger0: disk: nearly full")
    expect(page.locator("#nodes")).to_contain_text("✓ ledger0")
    beamline.shown = {"epoch": 0, "warnings": ("ice: Much.",)}
    expect(page.locator("#now-wrong [data-code=ice]")).to_contain_text("What to do: Check the nozzle")
    beamline.shown = {"epoch": 0}
    expect(page.locator("#past-events")).to_contain_text("There is ice in the beam")
    expect(page.locator("#now-wrong [data-code=ice]")).to_have_count(0)
    page.click("#acknowledge")
    expect(page.locator("#past-events")).not_to_contain_text("There is ice in the beam")
    assert "ice" not in [event.code for event in client.conditions().past]
    beamline.stop("api0")
    expect(page.locator("#saving.unknown")).to_contain_text("Not known")


def test_the_stale_banner_comes_at_once_and_holds_still_while_results_are_about_a_second_old(beamline, page):
    page.goto(beamline.urls[0])
    expect(page.locator("#freshness")).to_contain_text("LIVE")
    banners = page.evaluate(
        """async () => {
          const { showFreshness } = await import(new URL("static/answer.js", location));
          const result = { edge: { age_s: 0, coverage: { included: 1 } }, remote: {} };
          const [plain, began] = [performance.now, performance.now() + 1e4];
          const banners = [0.2, ...Array(15).fill([1.01, 0.9]).flat(), 0.2, 0.2, 0.2].map((ageS, second) => {
            performance.now = () => began + 1000 * second;
            showFreshness({ result, headline: {} }, ageS, { connected: true });
            return freshness.textContent;
          });
          performance.now = plain;
          return banners;
        }"""
    )
    assert ["STALE" in it for it in banners] == [False, *[True] * 31, False, False]
    assert len(set(banners[1:32])) == 1


def test_an_undecided_headline_has_no_direction_offers_a_button_and_shows_a_lost_resolution(beamline, page):
    change = {"yield": Interval(1.16, 0.9, 1.5)}
    verdict = replace(make_verdict(0), change=change, detail=f"The jet varies. {TRY_ADVICE}", frames=900)
    lower = replace(make_result().remote, yield_=Interval(0.17, 0.1, 0.3))
    beamline.shown = {"epoch": 2, "verdict": verdict, "remote": lower}
    page.goto(beamline.urls[0])
    expect(page.locator("#metrics .of-yield")).to_contain_text(
        re.compile(r"17.0%.*on average; was 20.0%.*1.16.*around the move")
    )
    expect(page.locator("#headline")).to_have_text("?Too early to tell")
    expect(page.locator("#known")).to_contain_text(f"The button “{page.inner_text('#try')}” can settle it")
    beamline.shown = {"epoch": 2, "verdict": make_verdict(0, resolution="worse")}
    expect(page.locator("#answer.mixed #title")).to_have_text("Less sharp")


def test_a_stop_at_rest_is_no_error_and_a_value_typed_after_a_rejection_is_accepted(hutch, page):
    page.goto(hutch.urls[0])
    expect(page.locator("#title")).to_have_text("First setting")
    page.click("#stop")
    expect(page.locator("#reply p")).to_contain_text("Nothing")
    expect(page.locator("#reply .worse")).to_have_count(0)
    hutch.instrument.move_s = 600
    with beamloop.connect(hutch.urls, name="ben") as ben:
        page.fill("[name=jet_um]", "5")
        ben.current()
        ben.steer(jet_um=100)
        expect(page.locator("#title")).to_have_text("Changing")
        page.click("#move")
        expect(page.locator("#reply")).to_contain_text("The setting has changed meanwhile. ben at")
        ben.wait_for_move(ben.steer(stop=True))
    hutch.instrument.move_s = 0.02
    shows(page, hutch, 1)
    press_move(page, jet_um="7")
    expect(page.locator("#reply")).to_have_text("✓ The move has settled.")


def test_the_lower_page_gives_one_aim_blames_no_api_that_streams_and_keeps_its_labels_apart(tmp_path, page):
    summary = {"epoch": 24, "best_epoch": None, "indexed_so_far": 5, "multi_lattice_share": None}
    summary |= {"target_indexed": 1000, "beam_time_needed_s": {"low": 110, "high": 130}}
    page.route("**/summary?*", lambda route: route.fulfill(json=summary))
    page.route("**/against/*", lambda route: route.abort())
    with ShiftBeamline(tmp_path, [60, *[1] * 10, 60]) as beamline:
        page.goto(beamline.ready().urls[0])
        expect(page.locator("#insight")).to_have_text("5 indexed in this data set")
        expect(page.locator("#tune-ranges input").first).to_have_attribute("placeholder", "lowest")
        page.locator("#timeline").scroll_into_view_if_needed()
        labels = page.locator("#timeline .annotation-text").filter(has_text=":")
        expect(labels).to_have_count(11)
        # Slanted labels are parallel, so their distance is that of their feet, across the slant.
        feet = """(all) => all.map((it) => [it.getBoundingClientRect().left, it.getBBox().height])"""
        places = until(page, lambda: len(found := sorted(labels.evaluate_all(feet))) == 11 and found)
        assert all((b[0] - a[0]) * 0.469 >= a[1] for a, b in pairwise(places)), places
        page.locator("#comparison").scroll_into_view_if_needed()
        expect(page.locator("#compared")).to_have_text("No answer came in time.")
        page.goto(f"{beamline.urls[0]}?target=1000")
        expect(page.locator("#insight")).to_have_text("5 indexed in this data set: 2 min more for 1,000")
