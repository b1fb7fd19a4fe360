"""The terminal sets no figure beside another that it cannot be compared with."""

import io

from msgspec.structs import replace
from rich.console import Console

from beamloop.cli._render import result_view
from beamloop.model.results import IndexingState
from tests.api.support import make_result, make_verdict


def printed(result, against):
    console = Console(width=120, file=io.StringIO())
    console.print(result_view(result, against))
    return console.file.getvalue()


def test_the_old_figures_of_an_epoch_that_is_being_indexed_again_are_left_out():
    verdict = replace(make_verdict(0), indexing_versions=(0, 1))
    text = printed(make_result(epoch=1, verdict=verdict), make_result(indexing=IndexingState(next_version=1)))
    rows = {line.split()[1]: line for line in text.splitlines() if "undecided" in line}
    assert (rows["yield"].count("20.0%"), rows["hit"].count("20.0%")) == (1, 2)


def test_the_last_stay_of_a_trial_gives_no_verdict_and_no_advice():
    verdict = replace(make_verdict(6, yield_="better"), detail="Go back to it for longer.")
    text = printed(make_result(epoch=8, cause="try-t-won", verdict=verdict), make_result(epoch=6))
    assert "KEPT BY A TRIAL" in text
    assert not any(words in text for words in ("better", "Go back"))
