"""What a drill's checks and clients must not let pass."""

import asyncio
from types import SimpleNamespace

import numpy as np
import pytest

from beamloop.model.records import CRYSTAL, OUTCOME, BatchId, Kind, Records, Status
from beamloop.sim.checks import Record
from beamloop.sim.checks.counting import _miscounts
from beamloop.sim.drill.clients import Clients
from beamloop.sim.drill.readback import Holding, saved_table
from beamloop.sim.record import SAVED, TRUTH
from beamloop.sim.scenario import parse_scenario
from beamloop.storage.offline import Stored
from tests.storage.site import records_for

FRAMES = np.arange(1000)
REAL = FRAMES % 10 == 0


def miscounts(kind, hits, indexed, vetoed=0):
    """Of 100 crystals, all indexed, among 100 more frames that only the event lit up."""
    truth, saved = np.zeros(len(FRAMES), TRUTH), np.zeros(len(FRAMES), SAVED)
    truth["frame"], truth["t"], truth["crystals"] = FRAMES, FRAMES / 100, REAL
    saved["frame"], saved["copies"], saved["hit"] = FRAMES, 2, FRAMES % 5 == 0
    saved["row_copies"] = 2
    saved["hit"][: 10 * vetoed] = False
    saved["outcome"] = REAL * Status.INDEXED
    edge = {"coverage": {"included": 1000, "captured": 1000}, "missing": 0, "hits": hits}
    result = {"epoch": 0, "run": 0, "first_frame": 0, "end_frame": 1000, "state": "final"}
    result |= {"edge": edge, "remote": {"indexed": indexed}}
    scenario = parse_scenario(f"event = [{{ kind = '{kind}' }}]")
    return list(_miscounts(scenario, Record(truth, saved, [], [], [], [], [result]), result))


@pytest.mark.parametrize("kind", ["streak", "hot_pixels"])
def test_a_streak_or_hot_pixels_excuse_no_miscounted_hit(kind):
    assert [bool(miscounts(kind, hits, 100)) for hits in (99, 100, 101)] == [True, False, True]


@pytest.mark.parametrize("kind", ["ice", "streak"])
def test_no_event_excuses_a_lattice_that_a_final_result_lacks(kind):
    assert miscounts(kind, 100, 99) == ["epoch 0 says indexed = 99, but it is 100"]


def test_crystals_that_an_event_got_vetoed_are_missed():
    assert "true crystals" in miscounts("hot_pixels", 90, 100, vetoed=10)[0]


def test_the_newest_indexing_version_is_read_back():
    outcomes = np.zeros(2, OUTCOME)
    outcomes["status"], outcomes["reason"] = [Status.INDEXED, Status.FAILED], [0, 1 << 3]
    batches = records_for(0, 1), Records(Kind.OUTCOMES, 1, outcomes, np.empty(0, CRYSTAL))
    stored = [Stored(BatchId(1, n), records, True) for n, records in enumerate(batches)]
    holding = Holding("edge0", False).read(stored, np.empty(0, np.int64))
    assert saved_table([holding])["outcome"].tolist() == [Status.FAILED]


def test_a_client_whose_first_command_is_slow_does_not_overtake_it():
    moves = ", ".join(f"{{ id = 'S{n}', at_s = {n}, knob = 'jet_um', value = {n} }}" for n in (1, 2))
    scenario, accepted = parse_scenario(f"setting = [{{ id = 'start' }}, {moves}]"), []

    class Slow(Clients):
        async def _steady_epoch(self, unless):
            return 0

        async def _send(self, request, tag, via=None):
            await asyncio.sleep(0.02 * (request["id"] == "S1"))
            accepted.append((request["id"], request.get("after")))
            return {"status": "accepted"}

    cue = SimpleNamespace(scenario=scenario, at=lambda _: asyncio.sleep(0), actuated={1: None, 2: None})
    asyncio.run(Slow(cue, []).run())
    assert accepted == [("S1", None), ("S2", "S1")]
