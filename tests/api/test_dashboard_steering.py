"""The steering form in a real browser, on the real agent and the simulated motors of `beamloop demo`."""

import re

import pytest
from playwright.sync_api import expect

import beamloop

pytestmark = pytest.mark.system

HOME = {"distance_mm": 100.0, "dilution": 4.0, "jet_um": 3.0}


@pytest.fixture
def colleague(demo_url, page):
    """Puts the knobs at HOME, and opens the page."""
    with beamloop.connect(demo_url, name="ana") as client:
        next(client.follow())
        move(client, **HOME)
        page.goto(demo_url)
        expect(page.locator("#where")).to_contain_text(f"epoch {client.current().epoch} ")
        expect(page.locator("[name=jet_um]")).to_be_visible()
        yield client


@pytest.fixture
def sent(page):
    commands = []
    page.on("request", lambda it: it.method == "POST" and commands.append(it.post_data_json))
    return commands


def move(client, **targets):
    client.current()
    client.wait_for_move(client.steer(targets))
    return next(client.follow())


def press_move_and_settle(page):
    page.click("#move")
    expect(page.locator("#reply")).to_contain_text(re.compile("settled|✕"))
    assert "The move has settled" in page.inner_text("#reply")


def test_a_typed_value_is_read_as_it_was_meant_or_refused(colleague, page, sent):
    def enter(knob, text):
        page.fill(f"[name={knob}]", "")
        page.locator(f"[name={knob}]").press_sequentially(text)

    for slip in ("1,5", "1:4", "1/2", "1O", "1 5", "1²", "+2", "0x10", "--1", "1e999"):
        enter("jet_um", slip)
        page.click("#move")
        expect(page.locator("#reply")).to_contain_text(f"jet_um cannot be “{slip}”", timeout=10_000)
    enter("jet_um", "7")
    enter("dilution", "abc")
    page.click("#move")
    expect(page.locator("#reply")).to_contain_text("dilution cannot be “abc”")
    assert sent == []

    enter("dilution", "")
    for text in ("+=2", "\N{MINUS SIGN}12", "-= .5"):
        enter("jet_um", text)
        page.hover("[name=jet_um]")
        page.mouse.wheel(0, -120)
        press_move_and_settle(page)
    assert [command["set"] for command in sent] == [{"jet_um": value} for value in (5, -12, -12.5)]


def test_a_double_click_does_not_override_a_colleague(colleague, page, sent):
    page.fill("[name=jet_um]", "9")
    epoch = move(colleague, jet_um=-5.0).epoch
    expect(page.locator("#where")).to_contain_text(f"epoch {epoch} ")
    page.dblclick("#move", delay=150)
    expect(page.locator("#reply")).to_contain_text("ana at 127.0.0.1 moved jet_um from 3 to -5")
    page.wait_for_timeout(500)
    assert len(sent) == 1
    press_move_and_settle(page)
    assert colleague.current().setting["jet_um"] == 9


def test_holding_enter_on_use_moves_nothing(colleague, page, sent):
    epoch = move(colleague, jet_um=-5.0).epoch
    expect(page.locator("#epochs tbody td").first).to_contain_text(str(epoch))
    page.locator("#epochs tbody button").nth(1).focus()
    for _ in range(10):
        page.keyboard.down("Enter")
    page.keyboard.up("Enter")
    page.keyboard.press("Enter")
    page.wait_for_timeout(300)
    assert sent == []
    expect(page.locator("[name=jet_um]")).to_have_value("3")


def test_the_next_value_may_be_typed_during_ones_own_move(colleague, page):
    page.fill("[name=distance_mm]", "180")
    page.click("#move")
    expect(page.locator("#title")).to_have_text("Changing")
    page.fill("[name=jet_um]", "8")
    expect(page.locator("#reply")).to_contain_text("settled")
    press_move_and_settle(page)
    assert colleague.current().setting == HOME | {"distance_mm": 180, "jet_um": 8}


def test_going_back_reaches_the_whole_setting_though_a_colleague_moves_another_knob(colleague, page):
    summary = {"best_epoch": colleague.current().epoch, "indexed_so_far": 5, "multi_lattice_share": None}
    page.route("**/summary?*", lambda route: route.fulfill(json=summary))
    epoch = move(colleague, jet_um=-5.0).epoch
    expect(page.locator("#where")).to_contain_text(f"epoch {epoch} ")
    expect(page.locator("#best")).to_contain_text(f"in epoch {summary['best_epoch']} ")
    page.click("#use-best")
    epoch = move(colleague, dilution=8.0).epoch
    expect(page.locator("#where")).to_contain_text(f"epoch {epoch} ")
    page.click("#move")
    expect(page.locator("#reply")).to_contain_text("Rejected")
    press_move_and_settle(page)
    assert colleague.current().setting == HOME


def test_a_long_move_that_is_stopped_shows_where_the_motor_is(colleague, page):
    summary = {"best_epoch": colleague.current().epoch, "indexed_so_far": 5, "multi_lattice_share": None}
    page.route("**/summary?*", lambda route: route.fulfill(json=summary))
    position = page.locator("#knobs label:has([name=distance_mm]) b")
    page.fill("[name=distance_mm]", "300")
    page.fill("[name=dilution]", "5")  # Its lag keeps the stop's own transition on show.
    page.click("#move")
    expect(position).to_have_text(re.compile(r"^1[2-9]\d"), timeout=10_000)
    expect(page.locator("#change")).to_contain_text("→ 300")
    page.evaluate("""() => {
        window.seen = [];
        const text = (selector) => document.querySelector(selector).textContent;
        setInterval(() => seen.push([text("#knobs label:has([name=distance_mm]) b"), text("#best")]), 20);
    }""")
    page.click("#stop")
    expect(page.locator("#reply")).to_contain_text("The motors have stopped")
    stopped_at = next(it for it in colleague.watch() if it.kind == "steady").setting["distance_mm"]
    expect(position).to_have_text(f"{stopped_at:.6g}")
    for shown, best in page.evaluate("seen"):
        assert 120 <= float(shown) <= stopped_at + 0.01 < 300
        assert "This is the best" not in best


def test_an_epoch_that_is_slow_to_come_shows_nothing_of_the_last_one(colleague, page):
    older = colleague.current().epoch
    newer = move(colleague, jet_um=12.0).epoch
    expect(page.locator("#compare-to")).to_have_value(str(newer))
    page.locator("#detector").scroll_into_view_if_needed()
    expect(page.locator("#hit-caption")).to_contain_text(f"Epoch {newer},")
    page.locator("#comparison").scroll_into_view_if_needed()
    expect(page.locator("#compared-metrics .metric")).to_have_count(4)
    expect(page.locator("#powder image")).to_be_attached()
    expect(page.locator("#hit image")).to_be_attached()
    waiting = []
    page.route(re.compile(f"/epochs/{older}/|/cards/{older}/"), lambda route: waiting.append(route))
    page.select_option("#detector-epoch", str(older))
    page.select_option("#compare-to", str(older))
    assert page.locator("#powder image, #hit image, #compared-metrics .metric").count() == 0
    expect(page.locator("#powder")).to_contain_text(f"Waiting for epoch {older}")
    page.unroute_all(behavior="ignoreErrors")
    expect(page.locator("#compared-metrics .metric")).to_have_count(4)
