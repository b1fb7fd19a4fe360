"""What commissioning has measured reaches the verdicts, outlasts the store and the experiment, and can be revoked."""

import asyncio
import shutil

import pytest
from msgspec.structs import replace

from beamloop.config.instrument import KnobConfig
from beamloop.control import commissioned
from beamloop.control.commissioned import Commissioning
from beamloop.control.site_knobs import keep_for_site, of_site
from beamloop.control.store import open_store
from beamloop.ledger.commissioned_knobs import FILE_NAME, CommissionedKnobs, measured_in
from beamloop.ledger.judging.kept_moves import stored_memory
from beamloop.verdicts.shift.knob_memory import PRESUMED_UPSET_S, KnobMemory, Move
from tests.control.bench import Bench

MEASURED = Commissioning("jet_um", 0.6, 59, last_epoch=10)


async def start_ledger(bench, cluster=None, moves=None):
    cluster = cluster or bench.cluster
    bench.world.kill("ledger")
    memory, host = KnobMemory(cluster.instrument.knobs), bench.world.host("ledger")
    memory.learn(moves or {})
    knobs = CommissionedKnobs(host, cluster, memory)
    await knobs.restore()
    host.spawn(knobs.run(open_store(host, cluster), lambda: True))
    await asyncio.sleep(3)
    return memory, knobs


def test_a_measured_wait_holds_until_a_longer_upset_revokes_it_for_good():
    bench = Bench(recorded=True)

    async def story():
        await commissioned.keep(bench.store, MEASURED, 100.0)
        memory, knobs = await start_ledger(bench)
        assert memory.upset_s(["jet_um"], 12) == 0.6 and not knobs.alarms()
        memory.learn({"jet_um": {12: Move(20.0, jumped=True, held_s=2.0, sudden=True)}})
        await asyncio.sleep(3)
        assert "for 2.0 s" in knobs.alarms()[0]
        await bench.store.commit({}, {commissioned.KEY: None})
        memory, knobs = await start_ledger(bench)  # It has not seen that upset.
        assert memory.upset_s(["jet_um"], 14) == PRESUMED_UPSET_S and knobs.alarms()
        await commissioned.keep(bench.store, replace(MEASURED, upset_s=2.1), 50.0)  # By a slower clock.
        await asyncio.sleep(3)
        assert memory.upset_s(["jet_um"], 14) == 2.1 and not knobs.alarms()

    bench.run(story)


def test_the_next_experiment_begins_with_what_the_last_had_measured(tmp_path, monkeypatch):
    bench = Bench(recorded=True)
    monkeypatch.setattr(type(bench.cluster), "earlier_experiments", ("first",))
    monkeypatch.setattr(type(bench.cluster), "experiment_folder", tmp_path)
    (tmp_path / "ledger0").mkdir()
    (tmp_path / "ledger0" / FILE_NAME).write_bytes(commissioned.encoded({"jet_um": MEASURED}))

    async def story():
        memory, _ = await start_ledger(bench)
        assert memory.measured["jet_um"] == (0.6, 59, -1)
        assert commissioned.decoded(await bench.store.get(commissioned.KEY))["jet_um"].holds

    bench.run(story)


def test_a_trial_knows_of_a_long_upset_that_was_measured():
    bench = Bench(recorded=True)

    async def story():
        await commissioned.keep(bench.store, replace(MEASURED, upset_s=9.0), 100.0)
        memory = await stored_memory(bench.store, bench.cluster.instrument.knobs)
        assert memory.upset_s(["jet_um"], 12) == 9.0

    bench.run(story)


def test_a_lag_that_is_shortened_afterwards_lengthens_the_wait():
    record = replace(MEASURED, upset_s=0.5, declared_lag_s=2.0)
    assert measured_in({"jet_um": record}, {"jet_um": KnobConfig(lag_s=0.5)})["jet_um"].upset_s == 2.0


@pytest.mark.parametrize("deleted", [(), ("default",), ("second",), ("default", "second")])
@pytest.mark.parametrize(
    "newest",
    [
        replace(MEASURED, revoked_by_s=2.0),
        Commissioning("jet_um", None, unix_s=5.0),
        replace(MEASURED, unix_s=5.0),
    ],
    ids=["revoked", "forgotten", "measured"],
)
def test_the_newest_record_of_a_knob_outlasts_resuming_and_deleting(tmp_path, newest, deleted):
    bench = Bench(recorded=True)
    cluster = replace(
        bench.cluster, folder=str(tmp_path), experiment="third", earlier_experiments=("default",)
    )
    for name, record in ("default", MEASURED), ("second", newest):
        (folder := replace(cluster, experiment=name).experiment_folder / "ledger0").mkdir(parents=True)
        (folder / FILE_NAME).write_bytes(commissioned.encoded({"jet_um": record}))
    for name in deleted:
        keep_for_site(cluster, of_site(cluster))
        shutil.rmtree(replace(cluster, experiment=name).experiment_folder / "ledger0")

    async def story():
        bench.world.host("ledger").disk.replace(FILE_NAME, commissioned.encoded({"jet_um": MEASURED}))
        await start_ledger(
            bench, replace(bench.cluster, folder=cluster.folder, earlier_experiments=("default",))
        )
        in_store = commissioned.decoded(await bench.store.get(commissioned.KEY))
        assert in_store == {"jet_um": replace(newest, last_epoch=-1)}

    bench.run(story)


def test_the_old_upsets_of_a_resumed_experiment_do_not_revoke_a_newer_measurement(tmp_path):
    bench, upset = Bench(recorded=True), Move(20.0, jumped=True, held_s=2.0, sudden=True)
    cluster = replace(bench.cluster, folder=str(tmp_path), earlier_experiments=("default",))
    (folder := replace(cluster, experiment="second").experiment_folder / "ledger0").mkdir(parents=True)
    (folder / FILE_NAME).write_bytes(commissioned.encoded({"jet_um": MEASURED}))

    async def story():
        memory, knobs = await start_ledger(bench, cluster, {"jet_um": {30: upset}})
        assert memory.upset_s(["jet_um"], 32) == 0.6 and not knobs.alarms()
        memory.learn({"jet_um": {32: upset}})
        await asyncio.sleep(3)
        assert knobs.alarms()

    bench.run(story)
