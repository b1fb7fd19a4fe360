"""Without the control store, every kind of viewer gets a glimpse, and none can take it for a result."""

import io

import pytest
from playwright.sync_api import expect
from rich.console import Console

from beamloop.cli._live import LiveView

pytestmark = pytest.mark.system

LINE = (
    "Rough figures from the newest 1,000 frames, whatever their setting: hit rate about 42%, yield about 31%"
)


def watched(client, seconds, *, terminal):
    console = Console(file=io.StringIO(), force_terminal=terminal, width=200)
    LiveView(client, console).show(seconds)
    return console.file.getvalue()


def test_the_api_gives_it_without_the_store_and_names_no_epoch(beamline, client):
    beamline.stop("store0")
    assert client.get("glimpse") == {
        "frames": 1000,
        "hit_rate": 0.42,
        "yield": 0.31,
        "hits_tried": 100,
        "age_s": 0.1,
    }
    assert client.glimpse().yield_ == 0.31


@pytest.mark.parametrize("terminal", [False, True])
def test_watch_shows_it_only_while_results_are_stale(beamline, client, terminal):
    assert "Rough figures" not in watched(client, 0.3, terminal=terminal)
    beamline.stop("store0")
    assert LINE in watched(client, 4.5, terminal=terminal)


def test_the_page_shows_it_only_while_results_are_stale(beamline, page):
    page.goto(beamline.urls[0])
    expect(page.locator("#freshness")).to_contain_text("LIVE")
    expect(page.locator("#glimpse")).to_be_hidden()
    place = page.locator("#move").bounding_box()
    beamline.stop("store0")
    expect(page.locator("#glimpse")).to_contain_text(LINE)
    expect(page.locator("#glimpse")).to_be_visible()
    assert page.locator("#move").bounding_box() == place
    beamline.start("store0")
    expect(page.locator("#glimpse")).to_be_hidden(timeout=10_000)
