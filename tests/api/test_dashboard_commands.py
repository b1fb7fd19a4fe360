"""The page's commands in a real browser, against the real agent: each is told, and Stop has the last word."""

import asyncio
import json
import re
import time
from urllib.request import Request, urlopen

import pytest
from msgspec.structs import replace
from playwright.sync_api import expect

import beamloop
from beamloop.api.trials.trial_runner import TrialRunner
from beamloop.model.trials import DEFAULT_MOVES, DEFAULT_SECONDS
from tests.api.support import wait_until

pytestmark = pytest.mark.system


@pytest.fixture
def opened(hutch, page):
    page.goto(hutch.urls[0])
    expect(page.locator("#title")).to_have_text("First setting")
    expect(page.locator("[name=jet_um]")).to_be_visible()
    return page


@pytest.fixture
def ben(hutch):
    with beamloop.connect(hutch.urls, name="ben") as client:
        yield client


def hold_back(page, marker, *, arriving=False):
    """Commands with this word get no answer. Returns their bodies."""
    held = []

    def route(request):
        if marker not in request.request.post_data:
            request.continue_()
            return
        held.append(request.request.post_data)
        if arriving:
            request.fetch()

    page.route("**/commands", route)
    return held


def deliver(hutch, body, path="commands"):
    request = Request(f"{hutch.urls[0]}/api/v1/{path}", body.encode(), {"Content-Type": "application/json"})
    try:
        with urlopen(request) as answer:
            return json.load(answer)
    except OSError as error:
        with error:
            return json.load(error)


def until(page, condition):
    return wait_until(lambda: page.wait_for_timeout(1) or condition())


def press_move(page, **values):
    for knob, value in values.items():
        page.fill(f"[name={knob}]", value)
    page.click("#move")


def skip_half_a_minute(page):
    page.evaluate(
        "() => { const now = performance.now.bind(performance); performance.now = () => now() + 31000; }"
    )


def shows(page, hutch, after):
    expect(page.locator("#where")).to_contain_text(f"epoch {hutch.settled(after).number} ")


@pytest.mark.parametrize("then", [lambda page: page.click("#stop"), lambda page: page.reload()])
def test_a_move_that_is_still_on_its_way_is_withdrawn_by_stop_or_a_reload(hutch, opened, then):
    held = hold_back(opened, '"set"')
    press_move(opened, jet_um="100")
    until(opened, lambda: held)
    then(opened)
    expect(opened.locator("#reply")).to_contain_text("called the command off before it was carried out")
    assert deliver(hutch, held[0])["status"] == "rejected"
    assert not any(hutch.instrument.orders)


@pytest.mark.parametrize("then", [lambda page: page.click("#stop"), lambda page: page.reload()])
def test_a_step_whose_answer_was_lost_is_told_and_leaves_its_field(hutch, opened, then):
    hold_back(opened, '"set"', arriving=True)
    press_move(opened, jet_um="+=2")
    until(opened, lambda: hutch.instrument.values["jet_um"] == 2)
    hutch.settled(0)
    then(opened)
    expect(opened.locator("#reply")).to_contain_text("The move has settled")
    expect(opened.locator("[name=jet_um]")).to_have_value("")


def test_stop_halts_a_move_that_was_pressed_while_the_store_was_away(hutch, opened):
    hutch.instrument.move_s = 60
    with hutch.without("store0"):
        press_move(opened, jet_um="100")
        opened.click("#stop")
        expect(opened.locator("#reply")).to_contain_text("may or may not have stopped")
    expect(opened.locator("#reply [data-open]")).to_have_count(0)
    expect(opened.locator("#reply p")).to_have_count(2)
    assert (hutch.instrument.targets, hutch.instrument.values["jet_um"]) == ({}, 0)


def test_move_does_not_drop_a_stop_that_has_no_answer_yet(hutch, opened, ben):
    hutch.instrument.move_s = 60
    ben.steer(jet_um=100)
    with hutch.without("api0"):
        opened.click("#stop")
        press_move(opened, jet_um="0")
        expect(opened.locator("#reply")).to_contain_text("Nothing was sent")
    expect(opened.locator("#reply")).to_contain_text("The motors have stopped")
    assert hutch.instrument.orders[-1] is None


def test_ones_own_stop_does_not_hide_a_colleagues_move(hutch, opened, ben):
    opened.fill("[name=jet_um]", "+=2")
    hutch.instrument.move_s = 60
    ben.steer(jet_um=100)
    expect(opened.locator("#title")).to_have_text("Changing")
    opened.dblclick("#stop", delay=100)
    expect(opened.locator("#reply")).to_have_text("✓ The motors have stopped.")
    opened.click("#move")
    expect(opened.locator("#reply")).to_contain_text("ben at 127.0.0.1 moved jet_um")
    assert hutch.instrument.orders == [{"jet_um": 100}, None]


def test_ones_own_confirmation_does_not_hide_a_colleagues_request(hutch, opened, ben):
    opened.fill("[name=jet_um]", "+=2")
    ben.steer(nozzle_um=75)
    expect(opened.locator("#confirm")).to_have_text("I have set nozzle_um to 75")
    opened.click("#confirm")
    shows(opened, hutch, 1)
    opened.click("#move")
    expect(opened.locator("#reply")).to_contain_text("Rejected")


def test_confirm_is_of_ones_own_request_and_not_of_one_that_replaced_it(hutch, opened, ben):
    press_move(opened, nozzle_um="75")
    expect(opened.locator("#confirm")).to_be_visible()
    ben.wait_for_move(ben.steer(stop=True))
    ben.steer(nozzle_um=100, epoch=hutch.settled(1).number)
    expect(opened.locator("#confirm")).to_contain_text("100")
    opened.click("#confirm")
    expect(opened.locator("#reply")).to_contain_text("ben at 127.0.0.1 moved nozzle_um from 50 to 100")
    assert hutch.map.current.kind == "transition"


def test_a_restart_of_the_detector_is_no_news_but_a_stop_overtakes_the_move(hutch, opened):
    opened.fill("[name=jet_um]", "7")
    epoch, waiting = hutch.settled().number, []
    hutch.instrument.arm()
    shows(opened, hutch, epoch)
    opened.route("**/sequel?*", lambda route: route.continue_() if waiting else waiting.append(route))
    opened.click("#move")
    until(opened, lambda: waiting)
    opened.click("#stop")
    expect(opened.locator("#reply")).to_contain_text("stopped")
    waiting[0].continue_()
    expect(opened.locator("#move")).to_be_enabled()
    assert not any(hutch.instrument.orders)
    shows(opened, hutch, epoch)
    opened.click("#move")
    expect(opened.locator("#reply")).to_contain_text("settled")


def test_with_ten_tabs_and_a_ledger_that_hangs_every_tab_is_live_and_stop_arrives(hutch, opened, ben):
    opened.context.route("**/plotly.min.js", lambda route: route.abort())
    hutch.hanging = True
    tabs = [opened.context.new_page() for _ in range(9)]
    for tab in tabs:
        tab.goto(hutch.urls[0])
    ben.wait_for_move(ben.steer(jet_um=5))
    for tab in tabs:
        expect(tab.locator("#epochs tbody tr")).to_have_count(2)
    opened.close()  # It has read the stream for all.
    hutch.instrument.move_s = 60
    ben.steer(jet_um=100)
    expect(tabs[-1].locator("#title")).to_have_text("Changing")
    with tabs[-1].expect_request_finished(lambda request: request.method == "POST") as stop:
        tabs[-1].click("#stop")
    until(tabs[-1], lambda: hutch.instrument.orders[-1] is None)
    assert stop.value.timing["requestStart"] < 1000  # In milliseconds: it waited for no connection.


def test_enter_in_a_trials_limits_moves_nothing_and_a_wrong_limit_is_named(hutch, opened):
    opened.fill("[name=jet_um]", "7")
    for box in ("#trial-seconds", "#trial-moves"):
        opened.fill(box, "2")
        opened.press(box, "Enter")
    opened.click("#try")
    expect(opened.locator("#reply")).to_have_text(
        "✕ Nothing was sent. Allow a trial a whole number of seconds, from 5 to 3600."
    )
    assert hutch.instrument.orders == []


def test_a_trial_names_both_settings_throughout_and_move_does_not_end_it(hutch, opened, ben):
    opened.evaluate("""() => {
        window.seen = [new Set(), new Set()];
        const cancel = document.querySelector("#cancel-trial");
        setInterval(() => {
            seen[0].add(document.querySelector("#title").textContent);
            if (!cancel.hidden) seen[1].add(cancel.getBoundingClientRect().top);
        }, 20);
    }""")
    opened.fill("[name=jet_um]", "-4")
    opened.click("#try")
    expect(opened.locator("#headline")).to_have_text("…Trying jet_um=-4against jet_um=0")
    press_move(opened, dilution="8")
    expect(opened.locator("#reply")).to_contain_text("Nothing was sent. A trial is running")
    expect(opened.locator("#headline")).to_have_text("▼jet_um=-4 is worsethan jet_um=0; kept jet_um=0")
    expect(opened.locator("#epochs tbody tr").first).to_contain_text("jet_um=-4 is worse")
    assert "was" not in opened.inner_text("#metrics")
    titles, places = opened.evaluate("seen.map((set) => [...set])")
    assert ({"Better", "Worse"} & set(titles), len(places)) == (set(), 1)

    ben.wait_for_move(ben.steer(jet_um=9))
    opened.reload()
    expect(opened.locator("#trial")).to_contain_text("They have been moved since")
    assert "The knobs are at" not in opened.inner_text("#trial")


def test_a_lost_trials_mark_on_the_timeline_names_the_setting_that_lost(hutch, opened, ben):
    began_s = time.time() - 1000
    hutch.shown = lambda it: replace(
        it, frame_times=((0, began_s + it.epoch),), began_unix_s=began_s + it.epoch
    )
    ben.current()
    assert ben.try_setting(jet_um=-4).kept == "old"
    opened.locator("#timeline").scroll_into_view_if_needed()
    expect(opened.locator("#timeline")).to_contain_text("jet_um -4 was worse; kept 0")


def test_stop_withdraws_a_trial_that_is_still_on_its_way(hutch, opened):
    waiting = []
    opened.route("**/trials", lambda route: waiting.append(route), times=1)
    opened.fill("[name=jet_um]", "4")
    opened.click("#try")
    until(opened, lambda: waiting)
    opened.click("#stop")
    expect(opened.locator("#reply")).to_contain_text("nothing was stopped")
    waiting[0].continue_()
    expect(opened.locator("#reply")).to_contain_text("The trial was refused")
    assert not any(hutch.instrument.orders)


def test_going_back_fills_in_motors_and_manual_knobs_in_turn(hutch, opened, ben):
    summary = {"best_epoch": hutch.settled().number, "indexed_so_far": 5, "multi_lattice_share": None}
    opened.route("**/summary?*", lambda route: route.fulfill(json=summary))
    expect(opened.locator("#best")).to_have_text("★ This is the best setting so far for a.")
    ben.wait_for_move(ben.steer(jet_um=-5))
    ben.steer(nozzle_um=75)
    wait_until(lambda: hutch.map.current.kind == "transition")
    ben.wait_for_move(ben.steer(confirm=True))
    shows(opened, hutch, ben.last_command.epoch)
    opened.click("#use-best")
    expect(opened.locator("#reply")).to_contain_text("It also had nozzle_um 50")
    opened.click("#move")
    expect(opened.locator("#reply")).to_contain_text("settled")
    expect(opened.locator("#knobs label:has([name=jet_um]) b")).to_have_text("0")
    shows(opened, hutch, ben.last_command.epoch)
    opened.click("#use-best")
    expect(opened.locator("[name=nozzle_um]")).to_have_value("50")
    expect(opened.locator("[name=jet_um]")).to_have_value("")


def test_a_move_that_is_still_on_its_way_is_not_made_after_a_colleagues_stop(hutch, opened, ben):
    held = hold_back(opened, '"set"')
    press_move(opened, jet_um="100")
    until(opened, lambda: held)
    wait_until(lambda: ben.steer(stop=True).status != "unknown")
    assert deliver(hutch, held[0])["status"] == "rejected"
    assert not any(hutch.instrument.orders)


@pytest.mark.parametrize("stopped", [False, True])
def test_the_next_move_waits_for_results_that_show_the_last(hutch, opened, stopped):
    hutch.publishing = False
    press_move(opened, jet_um="5")
    expect(opened.locator("#reply")).to_contain_text("The move has settled")
    press_move(opened, jet_um="+=2")
    if stopped:
        opened.click("#stop")
    hutch.publishing = True
    expect(opened.locator("#reply")).to_contain_text(
        "Nothing was sent" if stopped else "The move has settled"
    )
    assert list(filter(None, hutch.instrument.orders)) == [{"jet_um": 5}, {"jet_um": 7}][: 2 - stopped]


def test_a_move_that_got_no_answer_for_half_a_minute_is_withdrawn(hutch, opened):
    with hutch.without("api0"):
        press_move(opened, jet_um="100")
        expect(opened.locator("#reply")).to_contain_text("No answer yet")
        skip_half_a_minute(opened)
    expect(opened.locator("#reply")).to_contain_text("called the command off")
    assert hutch.instrument.orders == []


def test_a_stop_that_comes_too_late_says_so_and_shows_no_target_of_its_own(hutch, opened):
    hutch.instrument.move_s = 4
    # The motor needs the rest of its way to brake.
    hutch.instrument.stop = lambda _: hutch.instrument.values.update(jet_um=60.0)
    press_move(opened, jet_um="100")
    expect(opened.locator("#change")).to_contain_text("→ 100")
    opened.evaluate("""() => {
        window.seen = new Set();
        setInterval(() => seen.add(document.querySelector("#change").textContent), 20);
    }""")
    opened.click("#stop")
    expect(opened.locator("#reply")).to_contain_text("Stop came too late", timeout=15_000)
    expect(opened.locator("#reply")).to_contain_text("The move has settled")
    assert set(re.findall(r"→ (\S+)", " ".join(opened.evaluate("[...seen]")))) == {"100"}


def test_a_typed_step_reaches_its_target_at_any_scale(opened):
    targets = opened.evaluate(
        """async () => {
          const { targetOf } = await import(new URL("entry.js", document.querySelector("script[type=module]").src));
          return [targetOf("delay", "+=5e-11", 2e-10), targetOf("x", "-=100", 100.1), targetOf("x", "+=0", 0)];
        }"""
    )
    assert targets == [2.5e-10, 0.1, 0]


def test_a_trial_is_offered_the_limits_that_it_has_everywhere_else(opened):
    offered = [float(opened.input_value(box)) for box in ("#trial-seconds", "#trial-moves")]
    assert offered == [DEFAULT_SECONDS, DEFAULT_MOVES]


def test_confirm_does_not_wait_for_the_report_of_the_hold_that_the_request_ended(
    hutch, opened, ben, monkeypatch
):
    monkeypatch.setattr(TrialRunner, "_conduct", lambda _: asyncio.Event().wait())
    ben.tune(jet_um=(-5, 5), hold=True)
    expect(opened.locator("#title")).to_have_text("Tuning jet_um")
    ben.steer(nozzle_um=75)
    opened.click("#confirm")
    expect(opened.locator("#reply")).to_contain_text(re.compile("✓|✕"))
    assert opened.inner_text("#reply") == "✓ Accepted."
    wait_until(lambda: hutch.settled().setting["nozzle_um"] == 75)


@pytest.mark.parametrize("begun_since", [False, True])
def test_an_old_stop_halts_only_what_was_under_way_at_the_press(hutch, opened, ben, begun_since):
    def begin():
        ben.steer(jet_um=100)
        expect(opened.locator("#title")).to_have_text("Changing")
        wait_until(lambda: hutch.instrument.orders)

    hutch.instrument.move_s, is_cut = 600, True
    opened.route("**/commands", lambda route: route.abort() if is_cut else route.continue_())
    if not begun_since:
        begin()
    opened.click("#stop")
    expect(opened.locator("#reply")).to_contain_text("No answer yet")
    skip_half_a_minute(opened)
    if begun_since:
        begin()
        expect(opened.locator("#reply")).to_contain_text("Press Stop again")
    assert hutch.instrument.orders == [{"jet_um": 100}]
    is_cut = False
    if begun_since:
        opened.click("#stop")
    expect(opened.locator("#reply")).to_contain_text("The motors have stopped")


@pytest.mark.parametrize("then", [skip_half_a_minute, lambda page: page.reload()])
def test_a_start_without_an_answer_is_withdrawn_in_time_or_by_a_reload(hutch, opened, then):
    held = []
    opened.route("**/trials", lambda route: held.append(route))
    opened.fill("[name=jet_um]", "4")
    opened.click("#try")
    until(opened, lambda: held)
    body = held[0].request.post_data
    with opened.expect_response(
        lambda it: "withdraw" in (it.request.post_data or "") and it.status < 500
    ) as withdrawal:
        held[0].abort()
        then(opened)
    assert withdrawal.value.request.post_data_json["id"] == f"try-{json.loads(body)['id']}-begin"
    assert "state" not in deliver(hutch, body, "trials")
    assert hutch.instrument.orders == []


def test_a_knob_may_have_the_name_of_a_property_of_the_form(hutch, page):
    def add_knobs(route):
        instrument = route.fetch().json()
        instrument["knobs"] |= {"focus": [0, 1], "hidden": [0, 1]}
        route.fulfill(json=instrument)

    page.route("**/instrument", add_knobs)
    page.goto(hutch.urls[0])
    expect(page.locator("[name=focus]")).to_be_visible()
    (use := page.locator("[aria-label^='Use the setting']").first).dispatch_event("click")
    expect(page.locator("#steer")).to_be_focused()

    # The same press, before the first result.
    page.add_init_script("""{
      const plain = fetch, released = new Promise((resolve) => (window.release = resolve));
      window.fetch = async (url, options) => (url.endsWith("/stream") && (await released), plain(url, options));
    }""")
    page.reload()
    expect(page.locator("[name=focus]")).to_be_visible()
    use.dispatch_event("click")
    expect(page.locator("#steer")).not_to_be_focused()
    page.evaluate("release()")
    expect(page.locator("#steer")).to_be_focused()
