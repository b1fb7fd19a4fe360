"""The dashboard over a 12-hour shift of 1,400 epochs, in a real browser."""

import re
import time

import pytest
from msgspec.structs import replace
from playwright.sync_api import expect

from beamloop.model.results import Interval, JetStep
from tests.api.shift import ShiftBeamline
from tests.api.support import make_result, make_verdict
from tests.api.test_dashboard_commands import until

pytestmark = pytest.mark.system

STAYS_S = [61] * 696 + [60, 2, 3, 60]


def clock(unix_s):
    return time.strftime("%H:%M:%S", time.localtime(unix_s))


@pytest.fixture(scope="module")
def late(tmp_path_factory):
    with ShiftBeamline(tmp_path_factory.mktemp("shift"), STAYS_S) as beamline:
        step = JetStep("yield", 100, Interval(0.5, 0.4, 0.6), beamline.now_unix_s + 1)
        verdict = replace(make_verdict(1398), detail="It is within 30%.", frames=4200)
        beamline.shown |= {"jet_steps": (step,), "verdict": verdict}
        yield beamline.ready()


@pytest.fixture
def opened(late, page):
    page.goto(late.urls[0])
    expect(page.locator("#epochs tbody tr")).to_have_count(701)
    return page


def span_s(page):
    first, last = page.evaluate("document.getElementById('timeline').layout.xaxis.range")
    return last - first


def test_the_answer_has_its_basis_and_the_steps_of_the_jet(late, opened):
    expect(opened.locator("#known")).to_have_text("It is within 30%.")
    expect(opened.locator("#basis")).to_contain_text("Compared with epoch 1398, on 4,200 frames")
    news = f"yield halved at {clock(late.now_unix_s + 1)}, and nothing was moved"
    expect(opened.locator("#news")).to_contain_text(news)
    expect(opened.locator("#epochs tbody tr").first).to_contain_text(clock(late.now_unix_s))


def test_the_timeline_names_the_briefest_stay_and_zooms_over_the_whole_shift(opened):
    labels = opened.locator("#timeline .annotation-text")
    for label in ("jet_um 97: worse", "jet_um 98: better", "jet_um 99: worse", "yield halved"):
        expect(labels.filter(has_text=label)).to_have_count(1)
    expect(opened.locator("#timeline .xtick text").first).to_have_text(re.compile(r"\d\d:\d\d"))
    opened.click("text=Whole shift")
    expect(opened.locator("#timeline .xtitle")).to_contain_text("702 changes")
    until(opened, lambda: span_s(opened) > 12 * 3600)

    expect(opened.locator("#conditions")).to_be_visible()  # It lies above the chart.
    opened.locator("#timeline").evaluate("(chart) => chart.scrollIntoView({ block: 'center' })")
    box = opened.locator("#timeline .nsewdrag").bounding_box()
    opened.mouse.move(box["x"] + 0.1 * box["width"], box["y"] + box["height"] / 2)
    opened.mouse.down()
    opened.mouse.move(box["x"] + 0.12 * box["width"], box["y"] + box["height"] / 2, steps=5)
    opened.mouse.up()
    expect(labels.filter(has_text="jet_um 78: better")).to_have_count(1)
    wide_s = span_s(opened)
    opened.press("#zoom-in", "Enter")
    until(opened, lambda: span_s(opened) == pytest.approx(wide_s / 2))
    opened.wait_for_function("() => document.querySelectorAll('#timeline .point').length > 700")


def test_the_table_and_the_lists_of_epochs_work_by_keyboard(opened):
    opened.locator("#epochs button[tabindex='0']").focus()
    for key in ("End", "ArrowUp", "ArrowUp", "Enter"):
        opened.keyboard.press(key)
    expect(opened.locator("[name=jet_um]")).to_have_value("2")
    opened.focus("#compare-to")
    for _ in range(3):
        opened.keyboard.press("ArrowDown")
    expect(opened.locator("#compare-to option:checked")).to_have_text(
        re.compile(r"1394 · [\d:]{8} · jet_um 97")
    )


@pytest.mark.parametrize("width", [1600, 700])
def test_the_stale_banner_shifts_neither_stop_nor_move(beamline, page, width):
    page.set_viewport_size({"width": width, "height": 900})
    page.goto(beamline.urls[0])
    expect(page.locator("#freshness")).to_contain_text("LIVE")
    expect(page.locator("[name=jet_um]")).to_be_visible()
    before = [page.locator(button).bounding_box() for button in ("#stop", "#move")]
    beamline.publishing = False
    expect(page.locator("#freshness")).to_contain_text("STALE")
    assert [page.locator(button).bounding_box() for button in ("#stop", "#move")] == before


def test_a_yield_that_stands_still_is_not_called_live(beamline, page):
    beamline.shown["remote"] = replace(make_result().remote, age_s=12.0, stale=True)
    page.goto(beamline.urls[0])
    expect(page.locator("#freshness")).to_contain_text("YIELD STALE: nothing indexed for 1")


def test_an_empty_plot_says_why(beamline, page):
    none, grid = {"low": 0, "high": 1, "counts": [0]}, {"x_range": [0, 1], "y_range": [0, 1], "counts": [[0]]}
    plots = {"epoch": 0, "powder": grid, "peakogram": grid, "radial": none, "cell": {"a": none}}
    page.route("**/plots", lambda route: route.fulfill(json=plots))
    beamline.shown["remote"] = replace(make_result().remote, yield_=None)
    page.goto(beamline.urls[0])
    expect(page.locator("#timeline")).to_contain_text("No setting has had frames")
    page.locator("#knob-charts").scroll_into_view_if_needed()
    expect(page.locator("#knob-charts")).to_contain_text("no hit has been through the indexer")
    expect(page.locator("#powder")).to_contain_text("No hit of epoch 0 has been saved")
    expect(page.locator("#cell")).to_contain_text("No hit of epoch 0 has been indexed")
    page.route("**/plots", lambda route: route.fulfill(status=503, json={"detail": "The ledger is busy."}))
    expect(page.locator("#radial")).to_contain_text("The ledger is busy.")
