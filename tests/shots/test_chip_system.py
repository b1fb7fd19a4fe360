"""A chip in a real browser: its patch of crystals shows as it is scanned, and its empty part raises no alarm."""

import numpy as np
import pytest
from playwright.sync_api import expect

from beamloop.sim.scenario import Detector, Scenario
from tests.api.conftest import page  # noqa: F401
from tests.api.support import wait_until
from tests.shots.rig import Rig

pytestmark = pytest.mark.system

SIDE = 48
WELLS = np.arange(SIDE**2)
ROWS, COLUMNS = np.divmod(WELLS, SIDE)
HAS_CRYSTAL = (ROWS < SIDE // 2) & (COLUMNS % 2 == 0)
DRAWN = "document.getElementById('map-chart').data?.[0].z.flat()"
DRAWN_LINE = "document.getElementById('map-chart').data?.[0].y"


def test_the_page_follows_a_scan_and_the_empty_part_is_no_trouble_with_a_jet(tmp_path, page):  # noqa: F811
    declared = {"pulse_id": "int", "x_um": "float", "y_um": "float"}
    with Rig(tmp_path, Scenario(detector=Detector(rate_hz=200)), declared, "chip") as rig:
        frames = rig.truth.frames(0, len(WELLS))
        frames["crystals"], frames["jet"] = HAS_CRYSTAL, ROWS < 3 * SIDE // 4
        page.set_viewport_size(
            {"width": 1600, "height": 4000}
        )  # Only a map that is in view is kept up to date.
        page.goto(rig.url)
        expect(page.locator("#map-chart")).to_contain_text("No saved frame has these values yet")
        for half in np.split(WELLS, 2):
            rig.send(frames[half], {"x_um": 125.0 * COLUMNS[half], "y_um": 125.0 * ROWS[half]})
            scanned = int(half[-1]) + 1
            expect(page.locator("#map-coverage")).to_contain_text(f"{scanned:,} of {scanned:,} frames")
            assert page.evaluate(DRAWN) == HAS_CRYSTAL[:scanned].tolist()
        page.select_option("#map-y", "")
        wait_until(lambda: page.evaluate(DRAWN_LINE) == [0.5, 0.0] * (SIDE // 2))
        result = rig.settled()
        assert rig.client.frames()["usable"].all()
        assert result.edge.hit_rate.value == pytest.approx(HAS_CRYSTAL.mean(), rel=0.02)
        assert not result.jet_steps and not [it for it in result.warnings if "jet" in it]


def test_what_was_not_shot_is_blank_and_no_map_stands_under_another_choice(tmp_path, page):  # noqa: F811
    with Rig(tmp_path, Scenario(), {"x_um": "float", "y_um": "float"}, "chip") as rig:
        rows, columns = np.divmod(np.arange(40), 4)
        frames = rig.truth.frames(0, 40)
        frames["crystals"] = 1
        rig.send(frames, {"x_um": 125.0 * columns, "y_um": 125.0 * rows + 2000 * (rows >= 5)})
        page.set_viewport_size({"width": 1600, "height": 4000})
        page.goto(rig.url)
        expect(page.locator("#map-coverage")).to_contain_text("40 of 40 frames")
        assert [it is None for it in page.evaluate(DRAWN)] == [False] * 20 + [True] * 4 + [False] * 20
        assert page.evaluate(DRAWN_LINE)[5:7] == [562.5, 2562.5]

        page.route("**/v1/map?*", lambda _: None)  # No answer comes, as under load.
        page.select_option("#map-y", "")
        assert page.inner_text("#map-chart") == "Working it out…" and not page.inner_text("#map-coverage")
