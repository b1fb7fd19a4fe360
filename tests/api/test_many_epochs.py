"""A shift that a program steers: lists are whole when asked for, and short by default."""

import asyncio
import subprocess
import sys
from types import SimpleNamespace

import msgspec
import pytest
from playwright.sync_api import expect

import beamloop
from beamloop.api import epoch_lists
from beamloop.api.result_index import ResultIndex
from beamloop.api.schema import as_json_list
from beamloop.ledger.publishing.published import result_key
from beamloop.model.trials import command_id, passing_epochs
from tests.api.shift import ShiftBeamline
from tests.api.support import make_result


@pytest.fixture(scope="module")
def late(tmp_path_factory):
    with ShiftBeamline(tmp_path_factory.mktemp("shift"), [1] * 800) as beamline:
        yield beamline.ready()


def test_a_poll_that_finds_no_news_gets_an_empty_list():
    async def no_pieces():
        for piece in ():
            yield piece

    assert asyncio.run(as_json_list(no_pieces())).body == b"[]"


def test_the_stays_of_a_trial_are_known_without_reading_the_other_epochs():
    causes = [
        "start",
        command_id("a", 0),
        "hand",
        command_id("a", 1),
        "hand",
        command_id("b", 0),
        command_id("b", 1),
    ]
    index = ResultIndex()
    for version in 2, 3, 1:
        for number, cause in enumerate(causes):
            index.take(result_key(number), msgspec.msgpack.encode(make_result(version, number, cause=cause)))
    feed = SimpleNamespace(recent=index, head=SimpleNamespace(old_before=0))
    passing = {n for n in index if asyncio.run(epoch_lists.passing(feed, [n]))}
    assert passing == passing_epochs(dict(enumerate(causes))) == {1, 2, 5}
    assert (list(index.above(2, range(5, 7))), index.above(3, range(7))) == ([5, 6], {})


@pytest.mark.system
def test_the_table_has_the_last_epochs_and_says_so(late):
    def table(*options):
        command = [sys.executable, "-m", "beamloop", "epochs", "--url", late.urls[0], *options]
        return subprocess.run(command, capture_output=True, text=True, check=True).stdout.splitlines()

    with beamloop.connect(late.urls[0]) as client:
        assert [it.epoch for it in client.epochs()] == list(range(1601))
    assert table()[1501:] == ["The first 101 epochs are left out. Add --all to see them."]
    assert len(table("--all")) == 1602


@pytest.mark.system
def test_the_page_has_the_last_epochs_and_leads_to_all(late, page):
    page.goto(late.urls[0])
    expect(page.locator("#epochs tbody tr")).to_have_count(750)
    page.click("#all-epochs a")
    expect(page.locator("#epochs tbody tr")).to_have_count(801)


@pytest.mark.system
def test_the_page_names_a_best_epoch_that_is_too_old_for_its_table(late, page):
    summary = {"best_epoch": 40, "indexed_so_far": 5, "multi_lattice_share": None}
    page.route("**/summary?*", lambda route: route.fulfill(json=summary))
    page.goto(late.urls[0])
    expect(page.locator("#epochs tbody tr")).to_have_count(750)
    expect(page.locator("#best")).to_contain_text("in epoch 40 (jet_um")
    expect(page.locator("#use-best")).to_be_visible()
