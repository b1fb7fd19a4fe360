"""What the terminal and the page say of a result that rests on the hutch's sample."""

import pytest
from msgspec.structs import replace
from playwright.sync_api import expect
from rich.console import Console

from beamloop.cli._render import result_line, result_view
from beamloop.model.results import HutchResult, Interval
from tests.api.support import make_result, make_verdict


def sampled(yield_, stale=False):
    rate = Interval(yield_, yield_ / 2, yield_ * 2)
    return HutchResult(812, 400, Interval(0.5, 0.4, 0.6), rate, Interval(2.4, 2.3, 2.5), stale)


WITHOUT_THE_LINK = {
    "epoch": 2,
    "remote": replace(make_result().remote, age_s=12.0, stale=True),
    "hutch": sampled(0.31),
    "indexer": "hutch",
    "verdict": replace(make_verdict(0, yield_="better"), indexer="hutch", frames=9000),
}


def text_of(result, against):
    console = Console(width=120, record=True)
    console.print(result_view(result, against))
    return console.export_text()


def test_the_terminal_names_the_indexer_and_shows_both_epochs_by_it():
    result, against = make_result(**WITHOUT_THE_LINK), make_result(hutch=sampled(0.14))
    text = text_of(result, against)
    assert all(
        words in text for words in ("COMPUTE CENTRE SILENT", "indexed at the beamline", "812 hits sampled")
    )
    assert "STALE" not in text
    assert next(line for line in text.splitlines() if "31.0%" in line).split()[1:4] == [
        "yield",
        "14.0%",
        "31.0%",
    ]
    assert "indexed at the beamline" in result_line(result).plain
    assert "YIELD IS STALE" in text_of(replace(result, hutch=sampled(0.31, stale=True)), against)


@pytest.mark.system
def test_the_page_names_the_indexer_and_keeps_the_yield_live(beamline, page):
    beamline.shown = WITHOUT_THE_LINK
    page.goto(beamline.urls[0])
    expect(page.locator("#basis")).to_contain_text("812 hits indexed at the beamline")
    expect(page.locator("#metrics .of-yield .value")).to_have_text("31.0%")
    expect(page.locator("body:not(.frozen) #freshness")).to_contain_text("COMPUTE CENTRE SILENT")
