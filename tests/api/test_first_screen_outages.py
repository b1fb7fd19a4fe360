"""Outages in a real browser. The page gets what a real watcher made of them in virtual time."""

import asyncio
from concurrent.futures import ThreadPoolExecutor

import pytest
from playwright.sync_api import expect

from beamloop.api.documents import NodeReport
from beamloop.net.restarts import Restart
from tests.api.night import Night
from tests.api.test_first_screen import tell

pytestmark = pytest.mark.system


@pytest.fixture
def show_after(beamline, page):
    def show(story):
        night, seen = Night(), []

        async def whole():
            await story(night)
            seen.append(await night.situation())

        with ThreadPoolExecutor() as pool:  # The browser's event loop has this thread.
            pool.submit(night.run, whole).result()
        tell(page, seen[0])
        page.goto(beamline.urls[0])

    return show


def test_the_first_look_that_finds_edge_nodes_silent_ends_the_yes(show_after, page):
    async def story(night):
        night.states |= {"edge1": "silent", "edge2": "silent"}
        await asyncio.sleep(1.2)

    show_after(story)
    expect(page.locator("#saving.warning")).to_contain_text("Not known")


def test_the_no_ends_with_the_loss_although_a_lane_still_tells_of_it(show_after, page):
    async def story(night):
        for frames in range(100, 1100, 100):
            night.alarms = (f"lost pixels: Lane 0 has given up the pixels of {frames:,} frames.",)
            await asyncio.sleep(1)
        assert await night.codes() == ["frames_dropped"]
        await asyncio.sleep(6)

    show_after(story)
    expect(page.locator("#saving-title")).to_have_text("✓ Yes")


def test_a_past_event_names_the_node_that_was_out_and_not_only_the_last_to_complain(show_after, page):
    async def story(night):
        night.states["edge0"] = "silent"
        await asyncio.sleep(75)
        night.states["edge0"] = "ready"
        night.others = [NodeReport("edge3", "edge", "ready", alarms=("copies: No other node can take one.",))]
        await asyncio.sleep(1)
        night.others = []
        await asyncio.sleep(10)

    show_after(story)
    expect(page.locator("#past-events")).to_contain_text("No answer from edge0.")


def test_the_death_of_all_nodes_leaves_an_outage_and_names_each(show_after, page):
    async def story(night):
        for name in "ab":
            night.world.kill(name)
        night.states = dict.fromkeys(night.states, "silent")
        night.is_publishing, night.second["included"] = False, 0
        await asyncio.sleep(3)
        night.world.start("a")
        await asyncio.sleep(4)
        night.states, night.restarts = dict.fromkeys(night.states, "ready"), (Restart(1.0, True),)
        night.is_publishing, night.second["included"] = True, 100
        await asyncio.sleep(10)
        del night.states["edge0"]  # Its restart is the first to be old.
        await asyncio.sleep(2)
        night.restarts = ()
        await asyncio.sleep(5)

    show_after(story)
    expect(page.locator("#aftermath")).to_contain_text("700 frames of that time were not saved")
    expect(page.locator("#past-events")).to_contain_text("edge0 died. edge1 died. edge2 died.")


def test_an_outage_that_cost_only_pixels_is_not_said_to_have_cost_nothing(show_after, page):
    async def story(night):
        night.without_pixels = 7
        await asyncio.sleep(10)

    show_after(story)
    expect(page.locator("#past-events")).to_contain_text("7 hits have no pixels.")


def test_a_loss_can_be_acknowledged_while_it_lasts(beamline, page):
    beamline.shown = {"epoch": 0, "warnings": ("lost: 3 counted frames are on no edge node.",)}
    page.goto(beamline.urls[0])
    page.click("#now-wrong .critical[data-code=data_lost] button")
    expect(page.locator("#now-wrong .info[data-code=data_lost]")).to_contain_text("3 counted frames")
    expect(page.locator("#action.critical")).to_have_count(0)


def test_a_yes_ends_soon_after_the_last_answer(show_after, page):
    show_after(lambda _: asyncio.sleep(0))
    expect(page.locator("#saving-title")).to_have_text("✓ Yes")
    page.evaluate(
        """() => new MutationObserver(() => (window.said ??= new Set()).add(saving.innerText))
        .observe(saving, { subtree: true, childList: true, characterData: true })"""
    )
    page.route("**/api/v1/conditions", lambda route: route.abort())
    page.wait_for_function("() => [...(window.said ?? [])].some((it) => it.includes('waiting for news'))")
