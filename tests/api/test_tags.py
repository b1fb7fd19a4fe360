"""Tags in the Python client, the terminal and the dashboard, with a scripted ledger."""

import pytest
from msgspec.structs import replace
from playwright.sync_api import expect
from rich.console import Console

from beamloop.cli._render import EpochTable, result_line, result_view
from beamloop.cli._tags import narrowed_to
from beamloop.errors import InputError
from beamloop.model.results import Contrast, Interval, TagResult
from tests.api.support import make_result, make_verdict

OFF = TagResult("off", 50, 50, hits=15, hit_rate=Interval(0.3, 0.2, 0.4), verdict=make_verdict(0))
ON = replace(
    OFF,
    name="on",
    hits=3,
    hit_rate=Interval(0.06, 0.04, 0.08),
    verdict=make_verdict(0, yield_="better"),
    contrast=Contrast("off", "worse", ratio={"hit_rate": Interval(0.2, 0.15, 0.25)}),
)


def test_the_terminal_shows_each_tag():
    result, console = make_result(epoch=2, tags=(OFF, ON)), Console(width=100, record=True)
    console.print(result_view(result, None))
    words = " ".join(console.export_text().split())
    assert "on - - 6.00% -" in words and "against off ? ? ▼ x0.20 ?" in words
    assert "off 50 of 50 frames, 15 hits" in words
    assert "tag off: hit rate 30.0%" in result_line(result).plain
    console.print(EpochTable(narrowed_to("on", [make_result(), result])))
    assert console.export_text().split()[-7:] == ["-", "6.00%", "-", "50", "▲", "Better", "open"]


@pytest.mark.system
def test_the_client_waits_for_one_tags_verdict_and_the_page_shows_each_tag(beamline, client, page):
    page.goto(beamline.urls[0])
    expect(page.locator("#title")).to_have_text("First setting")
    expect(page.locator("#tagged")).to_be_hidden()
    beamline.shown = {"epoch": 2, "verdict": make_verdict(0), "tags": (OFF, ON)}
    assert client.wait_for_verdict(2, tag="on").tag("on") == ON
    with pytest.raises(InputError, match=r"no tag 'dark'\. It has: off, on"):
        client.wait_for_verdict(2, tag="dark")
    rows = page.locator("#tags tbody").nth(1).locator("tr")
    expect(rows.nth(0)).to_contain_text("6.00% 4.00% to 8.00%")
    expect(rows.nth(1)).to_contain_text("against epoch 0▲ better")
    expect(rows.nth(2)).to_contain_text("▼ worse \N{MULTIPLICATION SIGN}0.20 (0.15 to 0.25)")
    page.select_option("#tags-epoch", "0")
    expect(page.locator("#tags tbody")).to_have_count(0)
