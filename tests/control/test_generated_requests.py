"""Commands and readings that are drawn from odd values end no agent, and leave a map that can be read and rebuilt."""

import asyncio
import math
from random import Random

import pytest
from msgspec.structs import replace

from beamloop.config.instrument import REDUCTION_KNOBS, KnobConfig
from beamloop.control.epoch_map import PREFIX, EpochMap, basis_of
from beamloop.ledger.counting.frame_classifier import reader_for
from beamloop.model.header import DetectorHeader
from beamloop.model.indexing import Reindex
from tests.control import bench as benches
from tests.control.stores import patiently
from tests.control.test_reduction import GEOMETRY, Hutch
from tests.control.test_unreadable_input import CELL, LACKS_A_LINE, LOST_BY_ROUNDING

NUMBERS = [0.0, -1.0, 1.0, 0.5, 100.0, 1e-320, 1e18, 1e308, -1e308, math.inf, -math.inf, math.nan]
TEXTS = ["", "none", "unknown", "nan", "120mm", "\0", "é" * 300, "x" * 5000, "../g", "g"]
WHOLE = [0, -1, 1, 7, 2**31, 2**62, -(2**63), 2**64 - 1]
CELLS = [None, CELL, LACKS_A_LINE, LOST_BY_ROUNDING, *TEXTS]
KNOBS = ["jet_um", "sample", "distance_mm", *REDUCTION_KNOBS]


def odd_command(random, current):
    pick = random.choice
    if random.random() < 0.5:
        how, values = pick([("set", NUMBERS + TEXTS), ("step", NUMBERS)])
        return {how: {pick(KNOBS): pick(values)}, "cell": pick([None] * 20 + CELLS)}
    lines = GEOMETRY.splitlines()
    key = pick([*lines, "p/coffset = 0", "photon_energy = 0"]).partition("=")[0]
    fields = {
        "geometry": pick([f"{GEOMETRY}{key}= {pick(NUMBERS)}\n", *TEXTS[:2]]),
        "cell": pick(CELLS),
        "epochs": pick([(0,), (current.number,), (-1,), (2**62,), ()]),
        "shift_mm": (pick(NUMBERS), pick(NUMBERS[:4]), pick(NUMBERS)),
        "basis": basis_of(current),
    }
    return {"reindex": Reindex(**{name: fields[name] for name in random.sample(list(fields), pick([1, 2]))})}


def odd_instrument(random, instrument):
    pick, read = random.choice, type(instrument).read
    header = DetectorHeader(
        pick(NUMBERS), (pick(NUMBERS), pick(NUMBERS)), (pick(NUMBERS),) * 2, pick(NUMBERS)
    )
    name, value = pick(
        [(it, pick(WHOLE)) for it in ("captured", "run", "late_below", "unsaved_from")]
        + [(it, pick(NUMBERS)) for it in ("late_s", "behind_s")]
        + [("header", header), ("warnings", tuple(TEXTS)), ("id", pick(TEXTS))]
    )
    instrument.extra = lambda series: replace(series, **{name: value})
    values, more = {pick(KNOBS[:3]): pick(NUMBERS + TEXTS)}, {"lag_s": pick([0.0, -1.0, math.nan, math.inf])}
    more |= {"cell": pick(CELLS) or "", "stamp": pick(TEXTS)}
    instrument.read = lambda: replace(it := read(instrument), values=it.values | values, **more)


@pytest.mark.parametrize("seed", range(3))
def test_odd_commands_and_readings(tmp_path, monkeypatch, seed):
    monkeypatch.setitem(benches.START, "distance_mm", 100.0)
    knobs = {"distance_mm": KnobConfig((-math.inf, math.inf))}
    hutch, random = Hutch(tmp_path, more_knobs=knobs), Random(seed)
    hutch.instrument.move_s, hutch.check = 0.01, lambda: None  # Readings that lie are no proof of anything.
    hutch.instrument.assign = lambda series, run: None
    hutch.instrument.armings[0].began = 0.0

    async def story():
        for _ in range(40):
            assert (await hutch.send(**odd_command(random, hutch.map.current))).status != "unknown"
            await hutch.until(lambda: hutch.map.current.kind == "steady")
        for _ in range(15):
            odd_instrument(random, hutch.instrument)
            await asyncio.sleep(0.3)
        for name in "store0", "agent0", "agent1":
            hutch.world.wipe(name)
            hutch.world.start(name)
        (rebuilt := EpochMap()).apply(await patiently(lambda: hutch.store.scan(PREFIX)), None)
        reader = reader_for(hutch.cluster, cell=CELL)
        reader.geometries = rebuilt.geometries
        for epoch in rebuilt.epochs:
            reader.geometry_of(epoch).require_complete()
            reader.unit_cell_of(epoch)
            assert not [it for it in epoch.warnings if "is not a distance" in it or "cannot be read" in it]

    hutch.run(story)
