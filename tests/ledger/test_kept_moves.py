"""What was learnt of a knob's upsets outlasts the ledgers and the experiment. Real nodes, in virtual time."""

import asyncio
from functools import partial

import numpy as np
import pytest
from msgspec.structs import replace

from beamloop.config.instrument import InstrumentConfig, KnobConfig
from beamloop.ledger import node as ledger
from beamloop.ledger.judging.kept_moves import FILE_NAME, MOVES_KEY, KeptMoves
from beamloop.verdicts.shift.knob_memory import KnobMemory
from tests.ledger import hutch as hutch_module
from tests.ledger.hutch import CELL, GEOMETRY, RATE_HZ, Hutch

HOLD_S = 8


@pytest.fixture
def upset_is_called(monkeypatch):
    """A function that makes a move which cuts the hit rate for `HOLD_S`, and says whether that ever got a verdict."""
    draws = np.random.default_rng(0).random(100 * RATE_HZ)
    chances = np.full(len(draws), 0.5)
    monkeypatch.setattr(hutch_module, "is_hit", lambda frames: (draws < chances)[frames])

    async def move(hutch):
        chances[hutch.captured :] = 0.5
        await asyncio.sleep(8)
        hutch.change()
        epoch = hutch.epochs[-1]
        chances[epoch.first_frame :][: HOLD_S * RATE_HZ] = 0.15
        await asyncio.sleep(HOLD_S + 6)
        results = (head.current for _, head in hutch.commits)
        return any(it.epoch == epoch.number and it.verdict.hit_rate == "worse" for it in results)

    return move


def test_a_ledger_with_an_empty_disk_can_learn_it_from_the_store(upset_is_called):
    hutch, memory = Hutch(), KnobMemory()

    async def story():
        assert await upset_is_called(hutch)
        KeptMoves(hutch.host, hutch.cluster, memory).hear(await hutch.store.get(MOVES_KEY))

    hutch.run(story)
    assert memory.upset_s(["jet_um"], 2) == pytest.approx(HOLD_S, abs=0.5)


def test_ledgers_that_have_not_read_the_earlier_moves_wait_as_the_store_says(upset_is_called):
    hutch = Hutch()

    async def story():
        await hutch.store.commit({}, {MOVES_KEY: b'{"jet_um": {"-1": [14, true, 8, true]}}'})
        hutch.world.power_loss(hutch.active())
        assert not await upset_is_called(hutch)

    hutch.run(story)


@pytest.mark.parametrize("is_damaged", [False, True])
def test_the_next_experiment_starts_from_it_if_it_can_be_read(upset_is_called, tmp_path, is_damaged):
    first, second = Hutch(), Hutch()
    earlier = replace(first.cluster, folder=str(tmp_path))
    second.cluster = replace(earlier, experiment="next", earlier_experiments=(earlier.experiment,))
    (folder := earlier.experiment_folder / "ledger0").mkdir(parents=True)

    async def learn():
        assert await upset_is_called(first)
        saved = first.world.hosts["ledger0"].disk.read(FILE_NAME)
        (folder / FILE_NAME).write_bytes(saved[:9] if is_damaged else saved)

    async def use():
        assert await upset_is_called(second) == is_damaged

    first.run(learn)
    second.run(use)


def test_a_ledger_that_has_judged_all_epochs_anew_with_a_longer_wait_changes_no_final_verdict(
    upset_is_called,
):
    hutch, knobs = Hutch(), {"jet_um": KnobConfig(manual=True, start="in", upset_s=60)}
    cluster = replace(hutch.cluster, instrument=InstrumentConfig("", knobs=knobs))

    async def story():
        assert await upset_is_called(hutch)
        await hutch.finish()
        final, first = hutch.seen.results[1].verdict, hutch.active()
        (node,) = (it for it in cluster.nodes("ledger") if it.name != first)
        hutch.world.wipe(node.name)
        hutch.world.start(
            node.name,
            partial(ledger.run, cluster=cluster, node=node, geometry=GEOMETRY, cell=CELL, engine=None),
        )
        await asyncio.sleep(10)
        hutch.world.power_loss(first)
        await hutch.until(lambda: hutch.active() == node.name)
        await asyncio.sleep(5)
        assert hutch.seen.results[1].verdict == final

    hutch.run(story)
