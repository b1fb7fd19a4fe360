"""Nothing that its readers cannot read reaches the epoch map, and a map that holds such a thing still opens."""

import asyncio
import math

import msgspec
import pytest
from msgspec.structs import replace

from beamloop.config.cluster import Node
from beamloop.config.instrument import KnobConfig
from beamloop.control import agent_node
from beamloop.control.agent import command_log, settling
from beamloop.control.agent.state import Change
from beamloop.control.epoch_map import PREFIX, RATE_KEY, EpochMap, map_writes
from beamloop.control.instrument import Series
from beamloop.control.old_records.epochs import UNKNOWN_CELL, UNKNOWN_DISTANCE
from beamloop.control.readable import RUN_LIMIT
from beamloop.errors import InputError, Unreachable
from beamloop.ledger.counting.frame_classifier import distance_of
from beamloop.model.epochs import Epoch, Watermark
from beamloop.model.indexing import NO_CELL, Reindex
from beamloop.science.cell import Cell, parse_cell
from beamloop.sim.virtual import World
from tests.control import bench as benches
from tests.control.bench import Bench
from tests.control.stores import patiently

CELL = Cell(58.5, 58.5, 151.3, lattice_type="tetragonal", unique_axis="c").text()
LACKS_A_LINE = CELL.replace("c = 151.3 A\n", "")
LOST_BY_ROUNDING = CELL.replace("a = 58.5 A", "a = 7.81 nm").replace("b = 58.5 A", "b = 7.9662 nm")
WHOLE_PDB = (
    "CRYST1   58.500   58.500  151.300  90.00  90.00  90.00 P 41 21 2     8\n" + f"{'ATOM':80}\n" * 15_000
)


def reporting(bench, **fields):
    """Makes the gateway's readings have these fields, of which `values` are added to the true ones."""

    def read():
        reading = type(bench.instrument).read(bench.instrument)
        return replace(reading, **fields | {"values": reading.values | fields.get("values", {})})

    bench.instrument.read = read


async def stored_entries(bench):
    return await patiently(lambda: bench.store.scan(PREFIX))


async def lose_the_store(bench):
    for name in "store0", "agent0", "agent1":
        bench.world.wipe(name)
        bench.world.start(name)
    await asyncio.sleep(3)


@pytest.mark.parametrize("readback", ["unknown", "100 mm", "nan", 1e300])
def test_a_readback_that_is_no_distance_counts_as_silence(monkeypatch, readback):
    monkeypatch.setitem(benches.START, "distance_mm", 100.0)
    bench = Bench(more_knobs={"distance_mm": KnobConfig((50.0, 500.0))})

    async def story():
        reporting(bench, values={"distance_mm": readback})
        await asyncio.sleep(4)
        assert bench.map.current.kind == "transition"
        reporting(bench)
        await bench.settled(0)
        assert {it.setting["distance_mm"] for it in bench.map.epochs} == {100.0}

    bench.run(story)


@pytest.mark.parametrize("knob", [KnobConfig(), KnobConfig(manual=True, start="100 mm")])
def test_an_agent_refuses_a_distance_that_takes_names(knob):
    cluster, world = Bench(more_knobs={"distance_mm": knob}).cluster, World()
    starting = agent_node.run(world.host("agent0"), cluster, cluster.named("agent0"))
    with pytest.raises(InputError, match="Give it `limits`"):
        world.run(asyncio.wait_for(starting, 5))


@pytest.mark.parametrize("cell", [LACKS_A_LINE, LOST_BY_ROUNDING])
def test_a_cell_is_checked_as_it_would_be_stored_whichever_command_brings_it(cell):
    bench = Bench(more_knobs={"sample": KnobConfig(lag_s=0.0, manual=True, start="lysozyme")})

    async def story():
        assert (await bench.send(reindex=Reindex(cell=cell, epochs=(0,)))).status == "rejected"
        assert (await bench.send(set={"sample": "b"}, cell=cell)).status == "rejected"
        await bench.send(set={"sample": "b"})
        await bench.until(lambda: bench.map.current.kind == "transition")
        assert (await bench.send(confirm=True, cell=cell)).status == "rejected"
        assert (await bench.change(confirm=True, cell=CELL)).cell == CELL

    bench.check = lambda: None  # The instrument knows nothing of a knob that a person sets.
    bench.run(story)


@pytest.mark.parametrize("cell", [LACKS_A_LINE, LOST_BY_ROUNDING])
def test_a_bad_cell_from_the_gateway_leaves_the_sample_without_one(cell):
    bench = Bench()

    async def story():
        reporting(bench, cell=cell)
        epoch = await bench.change(set={"sample": "b"})
        assert epoch.cell == NO_CELL and "that the instrument reports is not used" in epoch.warnings[0]

    bench.run(story)


def test_a_whole_pdb_file_from_the_gateway_gives_its_cell():
    bench = Bench()

    async def story():
        reporting(bench, cell=WHOLE_PDB)
        assert (await bench.change(set={"sample": "b"})).cell == parse_cell(WHOLE_PDB).text()

    bench.run(story)


def test_a_stop_during_the_lag_keeps_the_new_samples_cell():
    bench = Bench(more_knobs={"sample": KnobConfig(lag_s=5.0)})

    async def story():
        before = bench.map.current.number
        await bench.send(set={"sample": "b"}, cell=CELL)
        await asyncio.sleep(1)
        epoch = await bench.change(stop=True)
        assert (epoch.number > before, epoch.setting["sample"], epoch.cell) == (True, "b", CELL)

    bench.run(story)


def test_a_stop_before_the_sample_has_changed_keeps_the_old_cell():
    bench = Bench()

    async def story():
        before, bench.instrument.move_s = bench.map.current, 5.0
        await bench.send(set={"sample": "b"}, cell=CELL)
        await asyncio.sleep(1)
        assert (await bench.change(stop=True)).cell == before.cell

    bench.run(story)


def test_a_huge_stamp_is_stored_short_and_still_tells_motions_apart():
    bench = Bench()

    async def story():
        read = bench.instrument.read
        bench.instrument.read = lambda: replace(it := read(), stamp="x" * 2**20 + it.stamp)
        await bench.settled(bench.map.current.number)
        assert (await bench.change(set={"jet_um": 5.0})).warnings == ()

    bench.run(story)


@pytest.mark.parametrize(
    "fields", [{"id": "x" * 2**20}, {"first_frame": 2**63}, {"late_s": math.nan}, {"behind_s": math.nan}]
)
def test_a_series_that_cannot_be_stored_counts_as_silence(fields):
    bench = Bench()

    async def story():
        series = bench.instrument.series
        bench.instrument.series = lambda: [*series(), replace(Series("odd", 0, 9, late_below=9), **fields)]
        await asyncio.sleep(2)
        bench.instrument.series = series
        assert (await bench.change(set={"jet_um": 5.0})).run == 1

    bench.run(story)


@pytest.mark.parametrize("run", [RUN_LIMIT - 1, 2**63])
def test_a_counters_own_run_that_is_out_of_range_is_not_taken(run):
    bench = Bench()

    async def story():
        bench.instrument.extra = lambda it: replace(it, run=run) if it.id == "1" else it
        bench.instrument.restart()
        await bench.until(lambda: bench.map.current.warnings)
        assert bench.map.current.run == 2 and "out of range" in bench.map.current.warnings[0]

    bench.check = lambda: None  # The instrument never hears of that run.
    bench.run(story)


def test_a_change_that_the_store_would_not_take_never_reaches_the_control_log(monkeypatch):
    bench = Bench()

    async def story():
        with monkeypatch.context() as patch:
            patch.setattr(command_log.CommandLog, "take_writes", lambda _: {"large": bytes(2**20)})
            assert (await bench.send(set={"jet_um": 1.0})).status == "unknown"
        await lose_the_store(bench)
        await bench.change(set={"jet_um": 5.0})

    bench.run(story)


def test_a_control_log_that_holds_a_change_too_large_for_the_store_still_rebuilds_it(monkeypatch):
    bench = Bench()

    def all_as_one(waiting):
        return list(waiting), {key: it for change in waiting for key, it in change.writes.items()}

    async def refuse(self, writes: dict, taken: list[Change]):
        raise Unreachable("The commit is over the store's limits.")

    async def story():
        await bench.send(set={"sample": "b"})
        await asyncio.sleep(0.2)
        with monkeypatch.context() as patch:  # As release 0.3.0 did it.
            patch.setattr(settling, "storable_cell", str)
            patch.setattr("beamloop.control.agent.committer._next_commit", all_as_one)
            commit = agent_node.Committer._commit
            patch.setattr(
                agent_node.Committer,
                "_commit",
                lambda self, writes, taken: (refuse if writes else commit)(self, writes, taken),
            )
            reporting(bench, cell=WHOLE_PDB)
            await asyncio.sleep(0.65)
            await bench.until(lambda: bench.world.now() > bench.instrument.motions[0].ended + 0.55)
            for name in "agent0", "agent1":
                bench.world.kill(name)
        await lose_the_store(bench)
        assert (await bench.change(set={"jet_um": 5.0})).cell == parse_cell(WHOLE_PDB).text()

    bench.run(story)


def test_epochs_that_hold_what_cannot_be_read_say_so_and_leave_the_others_alone():
    sound = Epoch(0, "steady", 1, 0, 9, {"distance_mm": 100.0}, cell=CELL)
    stored = [
        sound,
        replace(sound, number=1, setting={"distance_mm": "120mm"}),
        replace(sound, number=2, cell=LACKS_A_LINE),
        replace(sound, number=3, run=2**63),
        replace(sound, number=4, run=2**63 + 1, end_frame=None),
    ]
    (known := EpochMap()).apply(map_writes(stored, Watermark(2**63 + 1, 5, 5, 0.0, 1)), None)
    first, no_distance, no_cell, *_ = known.epochs
    assert first == sound
    assert (no_distance.kind, no_distance.distance_unknown) == ("transition", True)
    assert (distance_of(no_distance), no_distance.warnings) == (None, (UNKNOWN_DISTANCE,))
    assert (no_cell.has_cell, no_cell.warnings) == (False, (UNKNOWN_CELL,))
    assert ([it.run for it in known.epochs], known.watermark.run) == ([1, 1, 1, 2, 3], 3)


def test_the_rate_is_stored_with_the_first_epoch_and_another_is_refused():
    bench = Bench()

    async def story():
        await lose_the_store(bench)
        entries = await stored_entries(bench)
        assert msgspec.json.decode(entries[RATE_KEY]) == benches.RATE_HZ
        with pytest.raises(InputError, match=r"rate_hz = 10000.*beamloop experiment new"):
            (edited := EpochMap(5000.0)).apply(entries, None)
        assert not edited.epochs
        standby = Node("standby", "agent", "standby:1")
        cluster = replace(bench.cluster, detector=replace(bench.cluster.detector, rate_hz=5000.0))
        with pytest.raises(ExceptionGroup) as ended:
            await asyncio.wait_for(agent_node.run(bench.world.host("standby"), cluster, standby), 5)
        assert ended.group_contains(InputError, match="rate_hz")

    bench.run(story)
