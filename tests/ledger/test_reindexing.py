"""Indexing versions on a whole cluster in virtual time. `Shift.play` checks every result that anyone saw."""

import asyncio

import pytest

from beamloop.net.calls import Caller
from beamloop.net.health import Health, HealthRequest
from beamloop.sim.seeded.run import HARSH_FROM, TROUBLE_S
from beamloop.verdicts.shift.comparability import NOT_COMPARABLE
from tests.ledger.corrections import OTHER_CELL, Shift, shifted

# Both indexers then give another resolution, and the centre's indexes fewer hits.
CORRECTED = shifted(5)


def newest(results):
    return results[max(results)]


def is_half_done(result):
    return result.indexing.next_version and result.indexing.next_hits_refined > 10


def test_workers_that_disagree_about_the_indexer_all_run_the_one_that_the_epoch_names():
    async def story(shift):
        await shift.name_indexer("other", shift.cluster.nodes("worker")[:1])
        await shift.moves(1, 3)

    assert {it.indexing.indexer for it in Shift(1, story).play().seen} == {"builtin"}


def test_a_new_indexer_opens_an_epoch_and_is_compared_with_the_old_one_only_after_indexing_again():
    async def story(shift):
        await asyncio.sleep(2)
        shift.world.set_link_down(True)  # So the old epoch has shed hits when the workers change.
        await asyncio.sleep(1)
        await shift.name_indexer("other", shift.cluster.nodes("agent") + shift.cluster.nodes("worker"))
        shift.world.set_link_down(False)
        await asyncio.sleep(6)
        results = await shift.results()
        now, before = newest(results), results[newest(results).verdict.against]
        assert (before.indexing.indexer, before.state, now.indexing.indexer) == ("builtin", "final", "other")
        assert (now.verdict.indexer, "yield" in now.verdict.change) == ("hutch", True)
        assert await shift.reindex()
        await shift.until(lambda it: it[before.epoch].indexing.indexer == "other")
        await shift.until(
            lambda it: it[now.epoch].verdict.indexer == "centre" and "yield" in it[now.epoch].verdict.change
        )

    Shift(2, story).play()


def test_hits_wait_and_an_alarm_says_so_while_no_worker_can_run_their_indexer():
    async def story(shift):
        await shift.name_indexer("gone:away", shift.cluster.nodes("agent"))
        await asyncio.sleep(4)
        waiting = newest(await shift.results())
        assert (waiting.indexing.indexer, waiting.remote.hits_refined) == ("gone:away", 0)
        ledger = Caller(shift.world.host("scientist"), f"{await shift.active('ledger')}:1")
        alarms = (await ledger.call(HealthRequest(), Health, timeout_s=1)).alarms
        assert any("cannot run `gone:away`" in alarm for alarm in alarms)
        await shift.name_indexer("builtin", shift.cluster.nodes("agent"))
        await asyncio.sleep(2)
        assert await shift.reindex()

    assert {it.indexing.indexer for it in Shift(3, story).play().final.values()} == {"builtin"}


def test_a_correction_of_one_epoch_is_never_taken_for_the_effect_of_a_move():
    async def story(shift):
        await shift.moves(1, 3)
        later = newest(await shift.results())
        assert await shift.reindex(geometry=CORRECTED, epochs=(later.epoch,))
        results = await shift.until(lambda it: it[later.epoch].indexing.version)
        verdict = results[later.epoch].verdict
        assert (verdict.headline, verdict.indexing_versions) == (NOT_COMPARABLE, (1, 0))
        assert (verdict.yield_, list(verdict.change)) == ("undecided", ["hit_rate"])
        assert await shift.reindex(geometry=CORRECTED, epochs=(verdict.against,))
        await shift.until(lambda it: "yield" in it[later.epoch].verdict.change)

    Shift(4, story).play()


async def kill_the_active_ledger(shift):
    shift.world.kill(await shift.active("ledger"))


async def lose_a_worker_and_a_broker(shift):
    await asyncio.gather(
        *(shift.faults.restart(shift.cluster.nodes(role)[0]) for role in ("worker", "broker"))
    )


async def restart_from_checkpoints(shift):
    shift.world.set_link_down(True)
    await asyncio.sleep(6)  # So that they hold the new version, half done.
    await asyncio.gather(*map(shift.faults.restart, shift.cluster.nodes("ledger")))
    shift.world.set_link_down(False)


async def restart_from_older_checkpoints(shift):
    for name, snapshot in shift.snapshots.items():
        shift.world.rollback(name, snapshot)
        shift.world.start(name)


async def restart_from_nothing(shift, roles=("ledger",)):
    for node in (node for role in roles for node in shift.cluster.nodes(role)):
        shift.world.wipe(node.name)
        shift.world.start(node.name)


async def lose_every_result(shift):
    shift.forgets = True
    await restart_from_nothing(shift, ("ledger", "store"))


async def roll_back_the_store_too(shift):
    """To a moment when few hits had been answered."""
    shift.forgets = True
    shift.world.rollback("store0", shift.early_store)
    shift.world.start("store0")
    await restart_from_nothing(shift)


async def correct_the_cell_too(shift):
    assert await shift.reindex(cell=OTHER_CELL)


@pytest.mark.parametrize(
    ("fault", "behind"),
    [
        (kill_the_active_ledger, False),
        (lose_a_worker_and_a_broker, False),
        (restart_from_checkpoints, False),
        (restart_from_older_checkpoints, True),
        (lose_every_result, False),
        (roll_back_the_store_too, False),
        (restart_from_nothing, True),
        (correct_the_cell_too, False),
    ],
)
def test_every_epoch_ends_under_the_corrected_geometry(fault, behind, monkeypatch):
    """The first epochs are final by then, and their pages are on disk. `behind`: ledgers read their history behind."""
    if behind:
        monkeypatch.setattr("beamloop.ledger.recovery.catch_up.LEAST_BATCHES", 50)

    async def story(shift):
        shift.early_store = shift.world.disks["store0"].snapshot()
        await shift.moves(2, 3.5)
        if fault is restart_from_older_checkpoints:
            await asyncio.sleep(9)  # Until a checkpoint holds the hutch's last word on the first epoch.
        ledgers = shift.cluster.nodes("ledger")
        shift.snapshots = {node.name: shift.world.disks[node.name].snapshot() for node in ledgers}
        assert await shift.reindex(geometry=CORRECTED)
        await shift.until(lambda it: any(map(is_half_done, it.values())))
        await fault(shift)
        await asyncio.sleep(2)

    shift = Shift(5, story).play()
    last = newest(shift.final)
    assert {(it.geometry, it.cell) for it in shift.final.values()} == {(last.geometry, last.cell)}
    assert last.geometry != shift.seen[0].geometry
    assert "yield" in last.verdict.change


def test_hits_whose_pixels_have_left_the_edge_are_indexed_again(monkeypatch):
    monkeypatch.setattr("beamloop.sim.seeded.standins._PIXEL_BYTES", 40_000)

    async def story(shift):
        await shift.moves(1, 5)
        edge = Caller(shift.world.host("scientist"), shift.cluster.nodes("edge")[0].address)
        assert (await edge.call(HealthRequest(), Health, timeout_s=1)).gauges["trimmed_bytes_total"]
        assert await shift.reindex(geometry=CORRECTED)

    assert Shift(5, story, edge_gib=0.02).play().final[0].indexing.version == 1


def test_the_live_verdict_does_not_wait_for_earlier_epochs():
    async def story(shift):
        await shift.moves(3, 6)
        assert await shift.reindex(geometry=CORRECTED)
        await shift.until(lambda it: newest(it).verdict.indexing_versions == (0, 1))
        await asyncio.sleep(1)  # A few frames would leave the ratio too wide to be shown.
        await shift.moves(1, 0)
        moved_from = max(await shift.results())

        def judged(results):
            now = newest(results)
            return (
                now.epoch > moved_from and now.verdict.indexer == "centre" and "yield" in now.verdict.change
            )

        results = await shift.until(judged)
        assert sum(it.indexing.next_version is not None for it in results.values()) >= 3

    Shift(6, story).play()


def test_the_hutch_judges_across_a_correction_while_the_link_is_down():
    async def story(shift):
        await asyncio.sleep(3)
        shift.world.set_link_down(True)
        assert await shift.reindex(geometry=CORRECTED)
        await asyncio.sleep(3)
        verdict = newest(await shift.results()).verdict
        assert (verdict.indexer, verdict.indexing_versions, "yield" in verdict.change) == (
            "hutch",
            (0, 1),
            True,
        )
        shift.world.set_link_down(False)

    Shift(7, story).play()


def play_seed(seed):
    async def story(shift):
        random = shift.world.random
        for number in range(3):
            await asyncio.sleep(random.uniform(0, TROUBLE_S / 2))
            if (draw := random.random()) < 0.2:
                await shift.name_indexer(f"plug-in{number}", shift.cluster.nodes("agent"))
            request = (
                {"geometry": shifted(8 + number)}
                if draw > 0.5
                else {"cell": OTHER_CELL}
                if draw > 0.3
                else {}
            )
            await shift.reindex(**request)

    return Shift(seed, story, scripted=False).play()


@pytest.mark.parametrize("seed", [0, HARSH_FROM + 1])
def test_corrections_amid_faults_drawn_from_a_seed(seed):
    play_seed(seed)
