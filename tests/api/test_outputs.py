"""Prometheus metrics, the result PV, the timeline and the assembled hit."""

import queue
import threading

import httpx
import numpy as np
import pytest
from p4p.client.thread import Context, RemoteError
from prometheus_client.parser import text_string_to_metric_families

from beamloop.adapters.result_pv import ResultPv
from beamloop.api.picture import SIDE_PIXELS, Assembler
from beamloop.api.timeline import timeline
from beamloop.model.results import Coverage, Window
from beamloop.science.geometry import parse_geometry
from beamloop.science.pixels import MASKED
from tests.api.support import make_result, make_verdict

TWO_PANELS = """
clen = 0.1
photon_energy = 9000
res = 10000
adu_per_photon = 1
min_fs = 0
max_fs = {last}
a/min_ss = 0
a/max_ss = {last}
a/corner_x = 10
a/corner_y = 10
a/fs = x
a/ss = y
b/min_ss = {side}
b/max_ss = {end}
b/corner_x = -20
b/corner_y = 5
b/fs = -0.6x -0.8y
b/ss = -0.8x +0.6y
"""


def test_metrics_have_every_nodes_health_also_while_the_store_is_down(beamline):
    beamline.stop("store0")
    families = text_string_to_metric_families(httpx.get(f"{beamline.urls[0]}/metrics").text)
    samples = {(it.name, it.labels.get("node")): it.value for family in families for it in family.samples}
    assert samples["beamloop_node_up", "store0"] == 0
    assert samples["beamloop_node_up", "api0"] == 1
    assert samples["beamloop_rows_total", "ledger0"] == 7
    assert samples["beamloop_node_alarms", "ledger0"] == 1
    assert samples["beamloop_result_yield", None] == 0.2


def test_the_result_pv_is_one_consistent_structure_that_goes_invalid_when_stale(
    beamline, client, monkeypatch
):
    for port in ("EPICS_PVAS_SERVER_PORT", "EPICS_PVAS_BROADCAST_PORT"):
        monkeypatch.setenv(port, "0")
    result_pv, updates, done = ResultPv(client), queue.Queue(), threading.Event()

    def follow():
        while not done.is_set():
            result_pv.follow(0.3)

    following = threading.Thread(target=follow)
    with result_pv.served("TEST:RESULT", "127.0.0.1") as settings:
        assert settings["EPICS_PVA_AUTO_ADDR_LIST"] == "NO"
        with (
            Context("pva", conf=settings, useenv=False, nt=False) as epics,
            epics.monitor("TEST:RESULT", updates.put),
        ):
            following.start()
            try:
                seen = [updates.get(timeout=60)]
                beamline.shown = {"epoch": 2, "verdict": make_verdict(0, yield_="better")}
                while seen[-1].epoch < 2:
                    seen.append(updates.get(timeout=60))
                beamline.stop("api0")
                while not seen[-1].stale:
                    seen.append(updates.get(timeout=60))
                with pytest.raises(RemoteError):
                    epics.put("TEST:RESULT", {"value": 1.0})
            finally:
                done.set()
                following.join()
    assert seen[-1].alarm.severity == 3
    for update in seen:
        assert (update.included, update.hits) == (100 * update.version, 20 * update.version)
        assert update["yield"].verdict == ("better" if update.epoch == 2 else "undecided")


def test_the_timeline_ends_now_and_leaves_lost_time_out_of_its_rates():
    results = {0: make_result(10, 0), 1: make_result(1, 1, first_frame=1050)}  # 1,050 and 150 frames.
    whole = Coverage(100, 100, 1.0)
    windows = {0: [], 1: [Window(0, 1050, 1150, whole, Coverage(25, 100, 0.25), 20, 10, 5, lost_frames=50)]}
    before, now = timeline(results, windows.get, rate_hz=100, span_s=5)
    assert [(it.start_s, it.end_s) for it in (before, now)] == [(-5, -1.5), (-1.5, 0)]
    (second,) = now.seconds
    assert (second.at_s, second.counted, second.refined, second.hit_rate, second.yield_) == (
        -1,
        1,
        0.25,
        0.4,
        0.2,
    )


@pytest.mark.parametrize("side", [64, 1000])
def test_a_bright_pixel_is_drawn_where_the_geometry_puts_it_also_on_a_turned_panel(side):
    geometry = parse_geometry(TWO_PANELS.format(side=side, last=side - 1, end=2 * side - 1))
    assembler = Assembler(geometry)
    left, bottom, right, top = assembler.extent_mm
    for row, column in [(5, 40), (side + 30, 9), (2 * side - 10, side - 20)]:
        photons = np.zeros(geometry.shape, np.int32)
        photons[row : row + 2, column : column + 2] = 100
        image = assembler.image(photons)
        down, across = np.argwhere(image == 100).mean(axis=0) + 0.5
        step_mm = (right - left) / image.shape[1]
        drawn_mm = (left + across * step_mm, top - down * step_mm)
        assert drawn_mm == pytest.approx(geometry.xy_mm([column + 0.5], [row + 0.5])[0], abs=step_mm)
    assert (top - bottom) / image.shape[0] == pytest.approx(step_mm)
    assert max(image.shape) <= SIDE_PIXELS
    assert MASKED in image
