"""Frames that two artefacts light up together."""

import numpy as np
import pytest

from beamloop.model.records import FRAME_INFO, RowFlag
from beamloop.science.reducer import Reducer
from beamloop.science.screening.screening import Finding, Screener
from beamloop.sim.physics.camera import Camera
from beamloop.sim.physics.truth import Truth
from beamloop.sim.scenario import parse_scenario


@pytest.mark.parametrize("powders", [["ice"], ["salt"], ["ice", "salt"]])
def test_a_streak_and_a_powder_in_one_frame_make_no_hit(powders):
    events = [
        f'{{ at_s = 0, for_s = 9, kind = "{it}", frame_prob = 0.5, spots = [20, 0.5] }}' for it in powders
    ]
    scenario = parse_scenario(f"""
        event = [
            {", ".join(events)},
            {{ at_s = 0, for_s = 9, kind = "streak", frame_prob = 0.5 }},
        ]
        detector = {{ rate_hz = 600, modules = [2, 2] }}
        sample.hit_prob = 0.2
    """)
    camera, info, hits = Camera(Truth(scenario), 1), np.zeros(8, FRAME_INFO), []
    geometry, frames = camera.sensor.geometry, camera.truth.frames(0, 1200)
    reducer, screener = Reducer(geometry, mask=camera.sensor.mask), Screener(geometry)
    info["photon_ev"], info["monitor"] = np.nan, 1
    for block in frames.reshape(-1, 8):
        records = reducer.reduce(1, camera.photons(block), info)
        found = screener.screen(
            records.rows, geometry.q(records.details["fs"], records.details["ss"]), None, 12
        )
        hits.append(
            (records.rows["flags"] & RowFlag.HIT.value != 0) & (found & Finding.NOT_A_CRYSTAL.value == 0)
        )
    hits, has_crystal = np.concatenate(hits), frames["crystals"] > 0
    assert hits[has_crystal].all() and hits[~has_crystal].sum() <= 5
