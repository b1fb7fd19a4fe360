"""The quick statement and the present rate, as people and programs are shown them. Neither looks like a verdict."""

import pytest
from msgspec.structs import replace
from playwright.sync_api import expect
from rich.console import Console

from beamloop.adapters.result_pv import fields_of
from beamloop.api.wording.wording import SYMBOLS, headline
from beamloop.cli._render import result_line, result_view
from beamloop.model.results import IndexedRate, SoFar, Statement
from tests.api.support import make_result, make_verdict

HIGHER = SoFar(Statement("higher", 2.2), yield_=Statement("higher", 2.2))
STATED = replace(make_verdict(0), so_far=HIGHER, frames=21_730)
SHOWN = {"epoch": 2, "verdict": STATED, "indexed_per_s": IndexedRate(1436.2, 981.0, 3.0)}
WORDS = "So far: yield higher for 2 s, which may not last"


def test_the_terminal_gives_a_statement_no_symbol_and_no_word_of_a_verdict():
    result, console = make_result(**SHOWN), Console(width=140)
    with console.capture() as panel:
        console.print(result_view(result, make_result()))
    for text in panel.get(), result_line(result).plain:
        assert (
            WORDS in text and "1,436 indexed a second in the last 3 s, and 981 at this setting so far" in text
        )
        assert SYMBOLS["better"] not in text and "better" not in text.lower()


def test_the_pv_keeps_a_statement_apart_from_the_verdict():
    fields = fields_of(make_result(**SHOWN), None)
    assert fields["so_far"]["yield"] == {"call": "higher", "held_s": 2.2}
    assert (fields["yield"]["verdict"], fields["headline"]) == ("undecided", "Too early to tell")


@pytest.mark.parametrize(
    ("changes", "words"),
    [
        ({"yield_": "better"}, ""),
        (
            {"so_far": SoFar(yield_=Statement("gone_back", 3.1))},
            "So far: yield changed for 3 s, and has gone back",
        ),
        (
            {"so_far": SoFar(Statement("lower", 0.2))},
            "So far: hit rate lower for under 1 s, which may not last",
        ),
    ],
)
def test_the_words_are_of_the_first_rate_with_a_statement_until_it_has_a_verdict(changes, words):
    assert headline(make_result(epoch=2, verdict=replace(STATED, **changes))).so_far == words


@pytest.mark.system
def test_the_page_shows_a_statement_without_the_colour_of_a_verdict(beamline, page):
    beamline.shown = SHOWN
    page.goto(beamline.urls[0])
    expect(page.locator("#so-far")).to_have_text(WORDS)
    expect(page.locator("#sure")).to_have_text("No verdict on the yield yet · 22,000 frames")
    expect(page.locator("#now")).to_have_text("1,400 indexed/s last 3 s · 980 at this setting")
    expect(page.locator("#answer")).to_contain_class("undecided")
    place = page.locator("#metrics").bounding_box()["y"]
    beamline.shown = SHOWN | {
        "verdict": replace(make_verdict(0, "better", "better"), so_far=HIGHER, frames=45_000)
    }
    expect(page.locator("#sure")).to_have_text("95% confidence · 45,000 frames")
    expect(page.locator("#so-far")).to_have_text("")
    assert page.locator("#metrics").bounding_box()["y"] == place
