"""A stop that stopped nothing is never shown as a success: on the page, in the terminal or in Python."""

# ruff: noqa: F811

import time

import pytest
from playwright.sync_api import expect

import beamloop
from beamloop.errors import Refused
from tests.api.support import wait_until
from tests.api.test_client_steering import run  # noqa: F401 (a fixture)
from tests.api.test_dashboard_commands import press_move, until

pytestmark = pytest.mark.system


@pytest.fixture
def moving(hutch):
    """A client whose move has just begun, and takes two seconds."""
    hutch.instrument.move_s = 2
    with beamloop.connect(hutch.urls) as client:
        client.current()
        assert client.steer(jet_um=100).status == "accepted"
        wait_until(lambda: hutch.instrument.targets)
        yield client


def brake_too_slowly(hutch):
    hutch.instrument.stop = lambda _: None


@pytest.mark.parametrize("whose", ["own", "a colleague's"])
def test_the_page_says_that_a_stop_which_was_held_up_came_too_late(hutch, page, whose):
    page.goto(hutch.urls[0])
    expect(page.locator("#title")).to_have_text("First setting")
    hutch.instrument.move_s, held = 3, []
    if whose == "own":
        press_move(page, jet_um="100")
    else:
        with beamloop.connect(hutch.urls) as colleague:
            colleague.current()
            colleague.steer(jet_um=100)
    expect(page.locator("#change")).to_contain_text("→ 100")
    page.route("**/commands", lambda request: held.append(request))
    page.click("#stop")
    expect(page.locator("#reply")).to_contain_text("No answer yet", timeout=3000)
    hutch.settled(after=0)
    page.route("**/commands", lambda request: request.continue_())
    for request in held:
        request.continue_()
    expect(page.locator("#reply")).to_contain_text("Stop came too late", timeout=20_000)
    assert page.locator("#reply .better").all_inner_texts() in ([], ["✓ The move has settled."])
    assert hutch.instrument.orders == [{"jet_um": 100}]


RECORD_REPLIES = """() => {
  window.replies = [];
  const reply = document.querySelector("#reply");
  new MutationObserver(() => replies.push(reply.textContent)).observe(reply, { childList: true, subtree: true });
}"""
# The page asks about a move every 300 ms. This holds the first such question back, as a busy machine may.
HOLD_THE_NEXT_QUESTION = """() => {
  const plain = setTimeout;
  window.setTimeout = (then, ms) =>
    ms === 300 && !window.release && reply.textContent.includes("Moving…") ? (window.release = then) : plain(then, ms);
}"""


@pytest.mark.parametrize(("move_s", "outcome"), [(0.1, "Stop came too late"), (600, "motors have stopped")])
def test_no_line_says_moving_once_a_stop_has_found_the_motors_at_rest(hutch, page, move_s, outcome):
    page.goto(hutch.urls[0])
    expect(page.locator("#title")).to_have_text("First setting")
    page.evaluate(RECORD_REPLIES)
    page.evaluate(HOLD_THE_NEXT_QUESTION)
    hutch.instrument.move_s = move_s
    press_move(page, jet_um="100")
    until(page, lambda: page.evaluate("'release' in window") and hutch.instrument.orders)
    if move_s < 1:
        hutch.settled(after=0)
    page.click("#stop")
    expect(page.locator("#reply")).to_contain_text(outcome)
    page.evaluate("release()")
    expect(page.locator("#reply [data-open]")).to_have_count(0)
    at_rest = [text for text in page.evaluate("replies") if outcome in text]
    assert [text for text in at_rest if "Moving…" in text or "Stopping…" in text] == []


def test_the_terminal_says_that_the_motor_reached_its_target_all_the_same(hutch, moving, run):
    brake_too_slowly(hutch)
    code, text = run("steer", "--stop")
    assert code == 1 and "Stop came too late" in text


def test_the_terminal_takes_a_stop_in_time_for_a_success(hutch, moving, run):
    code, text = run("steer", "--stop")
    assert code == 0 and "late" not in text and hutch.instrument.values["jet_um"] == 0


def test_the_terminal_says_that_a_stop_which_was_held_up_did_not_stop_the_move(
    hutch, moving, run, monkeypatch
):
    steer = type(moving).steer

    def held_up(*arguments, **options):
        rested = hutch.settled(after=0)
        wait_until(lambda: moving.current().epoch == rested.number)
        time.sleep(1.1)
        return steer(*arguments, **options)

    monkeypatch.setattr(type(moving), "steer", held_up)
    code, text = run("steer", "--stop")
    assert code == 1 and "did not stop the last move, to jet_um=100, which was made in full" in text


def test_python_refuses_to_take_a_late_stop_for_a_success(hutch, moving):
    brake_too_slowly(hutch)
    with pytest.raises(Refused, match="Stop came too late"):
        moving.wait_for_move(moving.steer(stop=True))
