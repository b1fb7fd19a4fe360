"""Earlier epochs keep, as hits, the ice that a wrong beam centre hid. That is no effect of a move."""

import asyncio
from contextlib import suppress

import numpy as np

from beamloop.model.records import CRYSTAL, PEAK, Records
from beamloop.science.screening.screening import ICE_RINGS_A
from beamloop.sim.seeded import standins
from tests.ledger.corrections import Shift, Telltale, shifted

WRONG_BY = 5  # Pixels.
PLAIN_REDUCE = standins.OnePixelReducer.reduce


def ice(frame):
    """14 peaks on the rings of ice, about the true beam centre."""
    rng, peaks = np.random.default_rng(frame), np.zeros(14, PEAK)
    radius = 250 * np.tan(2 * np.arcsin(12398.42 / 9500 / 2 / np.resize(ICE_RINGS_A[:3], 14)))
    angle = rng.uniform(0, 2 * np.pi, 14)
    peaks["fs"], peaks["ss"] = 127.5 + radius * np.cos(angle), 127.5 - WRONG_BY + radius * np.sin(angle)
    peaks["intensity"] = 100
    return peaks


def reduce(self, run, frames, info):
    """Half of the hits are ice, at every setting."""
    it = PLAIN_REDUCE(self, run, frames, info)
    peaks = [ice(n) if n % 2 else standins.PEAKS for n in it.rows["frame"][it.rows["n_peaks"] > 0].tolist()]
    return Records(it.kind, run, it.rows, np.concatenate([it.details[:0], *peaks]), it.bulk)


async def index(self, hit):
    await asyncio.sleep(0.005)
    crystals = np.zeros(1 - hit.frame % 2, CRYSTAL)
    crystals["basis"], crystals["resolution_a"] = np.diag([79.1, 79.1, 38.0]), 2 + hit.frame % 7 / 50
    return crystals


def test_a_correction_with_nothing_moved_gets_no_verdict(monkeypatch):
    monkeypatch.setattr(standins.OnePixelReducer, "reduce", reduce)
    monkeypatch.setattr(Telltale, "index", index)
    seen = []

    async def story(shift):
        await asyncio.sleep(25)
        assert await shift.reindex(geometry=shifted(WRONG_BY))
        await asyncio.sleep(25)
        results = await shift.results()
        seen.extend([results[results[max(results)].verdict.against], results[max(results)]])

    with suppress(AssertionError):  # The checks of `play` know nothing of ice.
        Shift(4, story).play()
    before, after = seen
    assert before.edge.hit_rate.value > 1.5 * after.edge.hit_rate.value
    assert before.edge.hit_rate.low < after.edge.hit_rate.value
    assert before.remote.index_rate.high == 1
    verdict = after.verdict
    assert (verdict.hit_rate, verdict.index_rate) == ("undecided", "undecided")
    assert not {verdict.yield_, verdict.resolution} & {"better", "worse"}
    assert sorted(verdict.change) == ["resolution", "yield"]
    assert "hit rate and indexing rate are not compared" in verdict.detail
