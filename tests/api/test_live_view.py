"""The live view's pictures, its previews of thresholds, and what its viewers cost."""

import asyncio
from types import SimpleNamespace

import numpy as np
import pytest
from msgspec.structs import replace

from beamloop.api.live import drawing, viewer
from beamloop.edge.settings.setup_transfer import build, describe
from beamloop.ledger.queries.messages import LiveAnswer, Scene, StoredFrame
from beamloop.model.live import LiveView, RecentFrames, RingHistory
from beamloop.model.records import FRAME_INFO
from beamloop.net.background import BackgroundFailed
from beamloop.science.geometry import tiled_geometry
from beamloop.science.reducer import Reducer
from beamloop.science.reduction.frame_sample import is_sampled, sample_limit
from beamloop.sim.virtual import World

GEOMETRY = tiled_geometry((256, 256), 0.4, 100.0, 9500.0)
QUIET = LiveView("no_crystals", "", RecentFrames(0, False, 1, 9, 0.1, 12, [10], RingHistory()))


@pytest.fixture(autouse=True)
def _a_new_child():
    drawing._pictures.cache_clear()
    drawing._detector.cache_clear()


def scene(frame, epoch=0, steady=True):
    stored = StoredFrame(frame, (0, 0), 0, False, 0.2)
    return Scene(epoch, 1, steady, GEOMETRY.text(), None, 0.05, False, stored, [stored] * steady)


def draw(frame, level, lone_from=None, **epoch):
    """Of Poisson noise, with 30 bright pixels whose places follow from `lone_from`."""
    photons = np.random.default_rng(frame).poisson(level, (1, 256, 256)).astype(np.uint16)
    if lone_from is not None:
        photons[0, *np.random.default_rng(lone_from).integers(10, 246, (2, 30))] = 200
    blob = Reducer(GEOMETRY).reduce(1, photons, np.zeros(1, FRAME_INFO), keep_pixels=True).bulk
    return drawing.draw(scene(frame, **epoch), {frame: blob})


@pytest.mark.parametrize("rate_hz", [0.5, 10, 120, 999, 35_000])
def test_pixels_are_kept_at_least_every_two_seconds_and_for_one_frame_in_a_thousand(rate_hz):
    frames = np.arange(200_000)
    kept, usual = (is_sampled(3, frames, sample_limit(it)) for it in (rate_hz, None))
    assert np.diff(frames[kept]).max() <= 2 * rate_hz and kept[usual].all()
    assert kept.mean() == pytest.approx(np.clip(1 / rate_hz, 0.001, 1), rel=0.02)


def test_a_lane_keeps_the_blanks_that_the_ledger_looks_for():
    info = np.zeros(100, FRAME_INFO)
    info["frame"] = np.arange(100)
    rows = build(describe(Reducer(GEOMETRY, rate_hz=10))).reduce(3, np.ones((100, 256, 256), "u2"), info).rows
    assert ((rows["pixel_bytes"] > 0) == is_sampled(3, info["frame"], sample_limit(10))).all()


def test_a_mean_is_of_one_steady_epochs_newest_frames():
    for frame in range(20):
        mean = draw(frame, 5).mean
    assert mean.frames == [*range(4, 20)] and np.median(mean.profile) == pytest.approx(5, rel=0.01)
    moving = draw(20, 3, epoch=1, steady=False)
    assert (moving.mean, moving.newest.q, moving.previews) == (None, None, [])
    mean = draw(21, 1, epoch=2).mean
    assert (mean.epoch, mean.frames) == (2, [21]) and np.median(mean.profile) == pytest.approx(1, rel=0.03)


@pytest.mark.parametrize(("stuck", "state"), [(False, "threshold"), (True, "no_crystals")])
def test_spots_of_one_pixel_blame_the_thresholds_and_hot_pixels_do_not(stuck, state):
    for frame in range(4):
        previews = draw(frame, 0.5, lone_from=0 if stuck else frame).previews
    assert [max(it.peaks_in_blanks) < 3 for it in previews if it.in_force] == [True]
    view = viewer.with_previews(QUIET, previews)
    assert view.state == state and stuck != ("lone_pixels=1, 3 of 3 recent blanks" in view.words)


def test_a_near_miss_is_not_tried_as_one_of_the_blanks():
    draw(0, 0.5)
    before = draw(1, 0.5).previews
    photons = np.random.default_rng(2).poisson(0.5, (1, 256, 256)).astype(np.uint16)
    blob = Reducer(GEOMETRY).reduce(1, photons, np.zeros(1, FRAME_INFO), keep_pixels=True).bulk
    drawn = drawing.draw(replace(scene(2), sampled=[]), {2: blob})
    assert drawn.newest.frames == [2] and before and drawn.previews == before


@pytest.mark.parametrize("viewers", [0, 1, 300])
@pytest.mark.parametrize("fault", ["hangs", "dies"])
def test_viewers_share_the_work_and_a_picture_ages_while_no_other_comes(monkeypatch, viewers, fault):
    world, drawn, asked, draws, views = World(0), draw(0, 1), [], [], []

    async def ask_ledger(*_):
        asked.append(1)
        return LiveAnswer(QUIET, scene(len(asked) - 1))

    async def fetch(*_, **__):
        return SimpleNamespace(bulk=b"")

    async def run(*_):
        draws.append(1)
        if len(draws) == 1:
            return drawn
        await asyncio.sleep(1000 * (fault == "hangs"))
        raise BackgroundFailed("It has died.")

    monkeypatch.setattr(viewer.LogClient, "fetch", fetch)
    monkeypatch.setattr(viewer.Background, "run", run)

    async def story():
        host, cluster = world.host("api"), SimpleNamespace(nodes=lambda _: [])
        live = viewer.LiveViewer(SimpleNamespace(host=host, cluster=cluster, ask_ledger=ask_ledger))

        async def look(start_s):
            await asyncio.sleep(start_s)
            async with asyncio.timeout(0.5):
                views.append((await live.view(pictures=True), world.now()))

        host.spawn(live.run())
        await asyncio.gather(*(look(s + n / viewers) for s in range(10) for n in range(viewers)))
        await asyncio.sleep(300)

    began = world.now()
    world.run(story())
    assert len(asked) == len(draws) == 0 if not viewers else 10 <= len(asked) <= 12
    pictured = [(view.newest, at) for view, at in views if view.newest]
    assert len(asked) <= len(pictured) <= viewer.MOST_PICTURED * len(asked)
    assert all(it.frames == [0] and abs(it.age_s - (at - began + 0.2)) < 0.05 for it, at in pictured)
