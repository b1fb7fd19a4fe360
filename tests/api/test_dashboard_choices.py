"""In a real browser, what the page shows belongs to what is chosen beside it."""

import msgspec
import pytest
from playwright.sync_api import expect

import beamloop
from tests.api.test_dashboard_commands import until
from tests.api.test_dashboard_trials import opened  # noqa: F401
from tests.api.test_enough_wording import short_with

pytestmark = pytest.mark.system


def test_an_aim_outlives_a_reload(opened):  # noqa: F811
    opened.locator("#enough").scroll_into_view_if_needed()
    opened.fill("#enough-aim [name=resolution_a]", "0.1")
    opened.click("#enough-aim button")
    opened.reload()
    opened.locator("#enough").scroll_into_view_if_needed()
    expect(opened.locator("#enough-aim [name=resolution_a]")).to_have_value("0.1", timeout=10_000)
    expect(opened.locator("#enough-answer")).to_contain_text("cannot be 0.1")


def test_the_page_does_not_say_not_enough_while_the_crystals_wait_to_be_merged(opened):  # noqa: F811
    answer = msgspec.json.encode(short_with(360))
    opened.route("**/completeness?*", lambda route: route.fulfill(body=answer))
    opened.locator("#enough").scroll_into_view_if_needed()
    expect(opened.locator("#enough-answer")).to_contain_text("Not known yet")


def test_a_comparison_goes_at_the_moment_when_its_list_moves_on_to_a_new_epoch(hutch, opened):  # noqa: F811
    with beamloop.connect(hutch.urls) as client:
        client.steer(jet_um=2)
        opened.locator("#comparison").scroll_into_view_if_needed()
        expect(opened.locator("#compared")).to_contain_text("jet_um")
        shown = opened.input_value("#compare-to")
        opened.route("**/against/*", lambda _: None)  # No answer comes, as under load.
        client.steer(jet_um=4)
    look = (
        "[document.getElementById('compare-to').value, document.getElementById('compared-metrics').innerText]"
    )
    seen = []
    until(opened, lambda: seen.append(opened.evaluate(look)) or seen[-1][0] != shown)
    assert seen[-1][1] == ""
