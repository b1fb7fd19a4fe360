"""Quick trials and a trial's report in a real browser, and what the page says of a stop or a bad percentage."""

# ruff: noqa: F811

import pytest
from msgspec.structs import replace
from playwright.sync_api import expect

import beamloop
from beamloop.verdicts.explanation import TRY_ADVICE
from tests.api.support import make_verdict
from tests.api.test_client_steering import run  # noqa: F401 (a fixture)
from tests.api.test_dashboard_commands import until

pytestmark = pytest.mark.system


@pytest.fixture
def opened(hutch, page):
    page.goto(hutch.urls[0])
    expect(page.locator("#title")).to_have_text("First setting")
    return page


def press(page, button, value, knob="jet_um"):
    page.fill(f"[name={knob}]", value)
    page.click(button)


def test_a_quick_trial_keeps_what_gave_more_and_does_not_look_like_a_verdict(hutch, opened):
    press(opened, "#try-quickly", "4")
    expect(opened.locator("#title")).to_have_text("jet_um=4 gave more", timeout=60_000)
    expect(opened.locator("#detail")).to_have_text("than jet_um=0 during this trial; kept jet_um=4")
    expect(opened.locator("#trial")).to_contain_text("The knobs are at the new setting")
    expect(opened.locator("#trial")).to_contain_text("that is no verdict")
    expect(opened.locator("#trial")).to_have_class("undecided")
    assert "undecided" in opened.get_attribute("#answer", "class")
    assert hutch.instrument.values["jet_um"] == 4


def test_cancel_is_acknowledged_before_it_is_answered_and_the_report_can_be_dismissed(hutch, opened):
    cancel, report, waiting = opened.locator("#cancel-trial"), opened.locator("#trial"), []
    opened.route("**/cancel", lambda route: waiting.append(route), times=1)
    press(opened, "#try", "4", "dilution")
    expect(report).to_contain_text("Trying")
    expect(opened.locator("#dismiss-trial")).to_be_hidden()
    cancel.click()
    assert (cancel.inner_text(), cancel.is_disabled()) == ("Cancelling…", True)
    opened.wait_for_timeout(600)  # Newer states of the trial do not undo it.
    assert cancel.inner_text() == "Cancelling…"
    waiting[0].continue_()
    opened.click("#dismiss-trial")
    for _ in range(2):
        for _ in range(2):  # The first answer has been shown by the time that the second is asked for.
            opened.wait_for_event("response", lambda it: it.url.endswith("trials/newest"))
        expect(report).to_be_hidden()
        opened.reload()

    expect(opened.locator("#where")).to_contain_text(f"epoch {hutch.settled().number} ")
    press(opened, "#try", "4", "dilution")
    expect(report).to_contain_text("Trying")
    expect(cancel).to_have_text("Cancel, and go back to the old setting")


def test_a_cancel_that_is_refused_can_be_pressed_again(opened):
    opened.route("**/cancel", lambda route: route.fulfill(status=400, json={"detail": "No."}), times=1)
    press(opened, "#try", "4", "dilution")
    opened.click("#cancel-trial")
    expect(opened.locator("#reply")).to_contain_text("No.")
    opened.click("#cancel-trial")
    expect(opened.locator("#trial")).to_contain_text("It was cancelled")


def test_a_stopped_move_says_who_stopped_it(hutch, opened):
    hutch.instrument.move_s = 60
    press(opened, "#move", "100")
    expect(opened.locator("#title")).to_have_text("Changing")
    with beamloop.connect(hutch.urls, name="ben") as ben:
        ben.steer(stop=True)
    expect(opened.locator("#reply")).to_have_text(
        "✕ The move was accepted. It was stopped by ben at 127.0.0.1."
    )


def test_an_aim_that_is_out_of_range_gets_a_sentence(opened):
    opened.locator("#enough").scroll_into_view_if_needed()
    for name, typed, words in [
        ("completeness", "150", "The completeness must be above 0% and below 100%, and cannot be 150%."),
        ("completeness", "100", "The completeness must be above 0% and below 100%, and cannot be 100%."),
        ("resolution_a", "0.1", "The resolution must be from 0.3 to 100 Å, and cannot be 0.1."),
    ]:
        opened.fill(f"#enough-aim [name={name}]", typed)
        opened.click("#enough-aim button")
        expect(opened.locator("#enough-answer")).to_contain_text(words)
        opened.fill(f"#enough-aim [name={name}]", "")


def test_a_trials_report_and_the_nodes_fade_while_the_api_is_silent(hutch, opened):
    press(opened, "#try", "4", "dilution")
    expect(opened.locator("#trial")).to_contain_text("Trying")
    expect(opened.locator("#trial-report")).to_have_css("opacity", "1")
    hutch.stop("api0")
    for part in ("#trial-report", "#tuned", "#machinery"):
        expect(opened.locator(part)).to_have_css("opacity", "0.45")


def test_stop_halts_the_motors_though_its_withdrawals_cannot_be_decided(hutch, opened):
    hutch.stop("store0")
    press(opened, "#move", "100")
    expect(opened.locator("#reply")).to_contain_text("No answer yet")
    opened.click("#stop")
    until(opened, lambda: None in hutch.instrument.orders)


def test_a_second_press_of_stop_in_an_outage_halts_again(hutch, opened):
    with hutch.without("store0"):
        opened.click("#stop")
        until(opened, lambda: hutch.instrument.orders.count(None) == 1)
        opened.click("#stop")
        until(opened, lambda: hutch.instrument.orders.count(None) == 2)
    expect(opened.locator("#reply [data-open]")).to_have_count(0)


def test_a_setting_that_has_just_lost_is_not_offered_from_an_older_stay(hutch, opened):
    summary = {"best_epoch": hutch.settled().number, "indexed_so_far": 5, "multi_lattice_share": None}
    opened.route("**/summary?*", lambda route: route.fulfill(json=summary))
    with beamloop.connect(hutch.urls) as ben:
        for jet_um, best in (-5, "★ Best"), (0, "This is the best"):
            ben.wait_for_move(ben.steer(jet_um=jet_um)), ben.wait_for_verdict()
            expect(opened.locator("#best")).to_contain_text(best)
        ben.wait_for_move(ben.steer(jet_um=5))
    expect(opened.locator("#where")).to_contain_text("jet_um 5 ")
    expect(opened.locator("#title")).to_have_text("Better")
    expect(opened.locator("#best")).to_have_text("")


@pytest.mark.parametrize("typed", ["", "4"])
def test_the_advice_to_test_an_undecided_move_works_as_written(hutch, opened, typed):
    def undecided(epoch, against):
        detail = f"Waiting will not help: the jet varies as much by itself. {TRY_ADVICE}"
        return replace(make_verdict(against.number), frames=100, detail=detail, settled_by="trial")

    hutch._verdict = undecided
    press(opened, "#move", "4", "dilution")
    expect(opened.locator("#known")).to_contain_text("The button “Test it” can settle it")
    expect(opened.locator("#change")).to_contain_text("dilution 2 → 4")
    expect(opened.locator("#sure")).to_contain_text("No verdict on the yield ·")
    press(opened, "#try", typed, "dilution")
    expect(opened.locator("#trial")).to_contain_text("Trying dilution=2 against dilution=4")


def test_a_trial_that_a_rejected_command_has_ended_is_said_to_be_left_where_it_is(hutch, opened, run):
    hutch.instrument.move_s = 5
    press(opened, "#try", "4", "dilution")
    expect(opened.locator("#where")).to_contain_text("→ 4")
    assert "is driving the motors: Trying dilution=4" in " ".join(run("status")[1].split())
    code, said = run("steer", "jet_um=3", "--epoch", "0")
    assert (code, "A trial was moving the knobs" in said, "on their way to dilution=4" in said) == (
        1,
        True,
        True,
    )
    expect(opened.locator("#title")).to_have_text("Stopped")
    expect(opened.locator("#detail")).to_have_text(
        "the trial of dilution=4 against dilution=2; left at dilution=4"
    )
