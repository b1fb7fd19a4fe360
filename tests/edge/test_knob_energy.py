"""A calibration in keV counts frames that have no energy at that of the knob `photon_ev`. In virtual time."""

import asyncio

import numpy as np
import pytest
from msgspec.structs import replace

from beamloop.adapters.export.frame_fields import frame_fields
from beamloop.config.instrument import KnobConfig
from beamloop.control.reduction import Reducers
from beamloop.edge.lane import Lane
from beamloop.ledger.counting.frame_classifier import reader_for
from beamloop.ledger.counting.rules import disputed_frames, traits_of
from beamloop.model.entries import Mark
from beamloop.model.records import Kind
from beamloop.science.calibration import Calibration
from beamloop.science.energies import counts_per_photon, pixel_energies
from beamloop.storage.segment import SEGMENT_SUFFIX, intact_batches
from tests.control import bench
from tests.control.test_reduction import Hutch
from tests.edge.test_edits import kept_by
from tests.edge.test_reducing_lanes import spotted
from tests.science.frames import are_hits, numbered

EDGES = ("edge0", "edge1", "edge2", "edge3")
PHOTONS = 200  # In each of a spot's four pixels.
WEAK = 2  # At a third as many, such spots are not found.


class Beamline(Hutch):
    """Its geometry says 9000 eV, its knob begins at 8000, and its detector gives 1 ADU for each keV."""

    def __init__(self, folder):
        super().__init__(
            folder,
            edges=len(EDGES),
            recorded=True,
            more_knobs={"photon_ev": KnobConfig((5e3, 15e3), tolerance=1.0)},
        )
        self.edits, flat = {"calibration": "gains.npz"}, np.ones((1, 128, 128))
        for name in EDGES:
            Calibration(0 * flat, flat, 9000).save(folder / name / "gains.npz")

    async def connect(self, threads=0):
        self.lane = Lane(host := self.world.host("lane"), self.cluster.nodes("edge"), threads=threads)
        host.spawn(self.lane.run())
        await self.lane.ready()

    async def record(self, frame, true_ev, sent_ev=np.nan):
        info = numbered(1, frame)
        info["photon_ev"] = sent_ev
        self.lane.offer(1, info, spotted(round(PHOTONS * true_ev / 1000)))
        await self.lane.flush()
        return next(it for it in self.stored() if it.rows["frame"][0] == frame)

    def stored(self):
        files = (item for name in EDGES for item in self.world.disks[name].snapshot().items())
        batches = (
            it for name, data in files if name.endswith(SEGMENT_SUFFIX) for _, it in intact_batches(data)
        )
        return (batch.records() for batch in batches if batch.header.kind == Kind.FRAMES)

    def enters_verdicts(self, records, epoch):
        reader = reader_for(self.cluster)
        reader.geometries = self.map.geometries
        return (
            not reader.marks(records, epoch, reader.vectors(records, epoch))[0] & Mark.OTHER_REDUCTION.value
        )

    async def check_first_frame(self, epoch, true_ev, sent_ev=np.nan):
        records = await self.record(epoch.first_frame, true_ev, sent_ev)
        assert records.details["intensity"] == pytest.approx([4 * PHOTONS] * 16, rel=0.002)
        assert counts_per_photon(records.rows["photon_ev"], np.array([true_ev]), 9000) == 1
        assert self.enters_verdicts(records, epoch)


@pytest.fixture
def it(tmp_path, monkeypatch):
    monkeypatch.setitem(bench.START, "photon_ev", 8000.0)
    return Beamline(tmp_path)


@pytest.mark.parametrize("threads", [0, 1], ids=["raw lane", "reducing lane"])
def test_each_epoch_counts_true_photons_from_its_first_frame_however_late_that_comes(it, threads):
    async def story():
        await it.connect(threads)
        first, lower = it.map.current, await it.change(set={"photon_ev": 6000.0})
        await it.check_first_frame(lower, 6000)
        assert it.seconds_between(first.number, lower) < it.instrument.move_s + 0.15
        it.instrument.turn("photon_ev", 12000.0)
        await it.check_first_frame(await it.settled(lower.number), 12000)
        await it.check_first_frame(await it.change(set={"min_peaks": 10.0}), 12000)
        await it.check_first_frame(await it.change(set={"photon_ev": 7000.0}), 5000, sent_ev=5000)
        await it.check_first_frame(first, 8000)

    it.run(story)


def test_no_epoch_begins_before_the_nodes_are_told_even_if_the_agent_dies_after_its_commit(it, monkeypatch):
    survey, told_at = Reducers.survey, []

    async def slowly(self, reduction, rate_hz=None):
        await asyncio.sleep(0.5)
        told_at.append(it.world.now())
        return await survey(self, reduction, rate_hz)

    async def story():
        await it.connect()
        monkeypatch.setattr(Reducers, "survey", slowly)
        number = it.map.current.number
        await it.send(set={"photon_ev": 6000.0})
        async with asyncio.timeout(5):
            while b"6000" not in await it.store.get("reduction"):
                await asyncio.sleep(0.002)
        it.world.kill(await it.active_agent())
        told_at.clear()
        await it.check_first_frame(epoch := await it.settled(number), 6000)
        assert it.times(epoch)[0] >= told_at[0]

    it.run(story)


def test_a_calibration_that_comes_later_and_nodes_that_restart_follow_the_knob(it):
    it.edits = {}

    async def story():
        await it.change(set={"photon_ev": 6000.0})
        epoch = await it.change(set={"calibration": "gains.npz"})
        await asyncio.gather(*map(it.restart, EDGES))
        await it.connect()
        await it.check_first_frame(epoch, 6000)

    it.run(story)


def test_the_transition_lasts_while_two_nodes_that_could_save_together_have_not_heard(it):
    async def story():
        await it.connect()
        number = it.map.current.number
        await it.send(set={"photon_ev": 6000.0})
        it.world.partition(["agent0", "agent1"], ["edge0", "edge1"])
        await asyncio.sleep(3)
        healed_at = it.world.now()
        it.world.heal()
        await it.check_first_frame(epoch := await it.settled(number), 6000)
        assert it.times(epoch)[0] >= healed_at

    it.run(story)


def test_a_jittering_readback_changes_nothing(it):
    read, noise = it.instrument.read, np.random.default_rng(0)
    it.instrument.read = lambda: replace(
        reading := read(), values=reading.values | {"photon_ev": 8000 + noise.uniform(-0.4, 0.4)}
    )
    it.check = lambda: None  # It expects exact readbacks.

    async def story():
        await asyncio.sleep(1)
        kept = kept_by(it, "edge0")
        await it.change(set={"jet_um": 5.0})
        await asyncio.sleep(3)
        assert kept_by(it, "edge0") == kept and kept.knob_ev == pytest.approx(8000, abs=0.4)

    it.run(story)


def test_a_frame_counted_at_an_earlier_energy_says_so_and_enters_no_verdict(it):
    async def story():
        await it.connect()
        higher = await it.change(set={"photon_ev": 10000.0})
        transition = it.map.epochs[higher.number - 1]
        records = await it.record((transition.first_frame + higher.first_frame) // 2, 9000)
        [counted_ev] = frame_fields(records.rows, transition)["counted_at_ev"]
        assert records.details["intensity"][0] * counted_ev == pytest.approx(4 * PHOTONS * 9000, rel=0.002)
        assert not it.enters_verdicts(records, higher)

    it.run(story)


def test_a_hit_that_was_counted_at_two_energies_is_one_frame_whatever_peaks_each_found(it):
    async def story():
        await it.connect()
        lower = await it.change(set={"photon_ev": 6000.3})
        rows = (await it.record(lower.first_frame, 6000.3)).rows.repeat(2)
        rows["n_peaks"][1] -= 1
        for other_ev in -6000.3, -8000, np.nan:  # The knob's energy, its earlier one, and the geometry's.
            rows["photon_ev"][1] = other_ev
            assert not len(disputed_frames(traits_of(rows)))
        rows["time_s"][1] += 0.001
        assert disputed_frames(traits_of(rows)).tolist() == [lower.first_frame]

    it.run(story)


class Stream:
    """A lane that is given a weak hit every 10 ms, as soon as it is captured."""

    def __init__(self, it, lag_s=0.0):
        self.it, self.lag_s, self.true_ev = it, lag_s, {}
        self.task = it.world.host("lane").spawn(self.run())

    async def run(self):
        while True:
            now = self.it.world.now()
            frame = self.it.instrument.armings[-1].captured(now)
            self.true_ev[frame] = true_ev = self.it.instrument.values(now - self.lag_s)["photon_ev"]
            self.it.lane.offer(1, numbered(1, frame), spotted(round(WEAK * true_ev / 1000)))
            await asyncio.sleep(0.01)

    async def rows(self):
        """The rows, and the true energy of each."""
        self.task.cancel()
        await self.it.lane.flush()
        rows = np.concatenate([records.rows for records in self.it.stored()])
        return rows, np.array([self.true_ev[frame] for frame in rows["frame"]])

    async def check_nothing_lost(self, as_hits=True):
        rows, true_ev = await self.rows()
        assert set(rows["frame"]) == set(self.true_ev)
        assert (
            are_hits(rows).all() if as_hits else (rows["n_peaks"] == 16).all() and rows["pixel_bytes"].all()
        )
        assert (-pixel_energies(rows) <= true_ev.astype(np.float32)).all()


@pytest.mark.parametrize("threads", [0, 1], ids=["raw lane", "reducing lane"])
@pytest.mark.parametrize("lag_s", [0.0, 0.4])
def test_no_weak_hit_is_stored_as_a_blank_while_a_command_moves_the_energy(it, threads, lag_s):
    it.cluster.instrument.knobs["photon_ev"] = KnobConfig((5e3, 15e3), tolerance=1.0, lag_s=lag_s)

    async def story():
        await it.connect(threads)
        stream = Stream(it, lag_s)
        for target_ev in 15000.0, 5000.0, 9000.0:
            await it.change(set={"photon_ev": target_ev})
        await stream.check_nothing_lost()

    it.run(story)


def test_a_move_that_pauses_on_its_way_down_loses_no_weak_hit(it):
    async def story():
        await it.connect()
        number = (await it.change(set={"photon_ev": 15000.0})).number
        stream, it.instrument.stalls_at = Stream(it), 14000.0
        await it.send(set={"photon_ev": 5000.0})
        await asyncio.sleep(it.instrument.move_s + 0.15)
        it.instrument.turn("photon_ev", 5000.0)
        await it.settled(number)
        await stream.check_nothing_lost()

    it.run(story)


def test_a_move_down_is_not_sent_before_the_nodes_have_heard_but_a_stop_is(it):
    async def story():
        await it.connect()
        it.world.partition(["agent0", "agent1"], ["edge0", "edge1"])
        number = it.map.current.number
        await it.send(set={"photon_ev": 6000.0})
        await asyncio.sleep(2)
        await it.send(stop=True)
        await asyncio.sleep(0.2)
        assert [targets for _, targets in it.instrument.actuations] == [{}]
        it.world.heal()
        await it.check_first_frame(await it.settled(number), 8000)

    it.run(story)


def test_a_turn_by_hand_loses_no_weak_hit_once_the_readback_has_shown_it(it):
    async def story():
        await it.connect()
        number = (await it.change(set={"photon_ev": 15000.0})).number
        stream, it.instrument.move_s = Stream(it), 3.0
        it.instrument.turn("photon_ev", 5000.0)
        first = it.instrument.armings[-1].captured(it.world.now() + 0.1)
        await asyncio.sleep(3)
        epoch = await it.settled(number)
        rows, true_ev = await stream.rows()
        share = (-rows["photon_ev"] / true_ev)[rows["frame"] >= first]
        assert are_hits(rows).all()
        assert share.min() > 0.79 and share.max() <= 1
        assert epoch.setting["photon_ev"] == 5000 and len(kept_by(it, "edge0").energies) < 5

    it.run(story)


def test_a_turn_by_hand_during_a_load_does_not_keep_the_loaded_settings_from_the_nodes(it, monkeypatch):
    load = Reducers.load

    async def slowly(self, reduction, **options):
        it.instrument.turn("photon_ev", 5000.0)
        await asyncio.sleep(1)
        return await load(self, reduction, **options)

    async def story():
        await it.connect()
        monkeypatch.setattr(Reducers, "load", slowly)
        await it.send(set={"min_peaks": 10.0})
        while it.map.current.kind != "steady" or "min_peaks" not in it.map.current.setting:
            await asyncio.sleep(0.005)
        await it.check_first_frame(it.map.current, 5000)

    it.run(story)


@pytest.mark.parametrize("threads", [0, 1], ids=["raw lane", "reducing lane"])
def test_weak_hits_keep_their_pixels_after_a_jump_of_the_energy_by_hand(it, threads):
    async def story():
        await it.connect(threads)
        number = (await it.change(set={"photon_ev": 15000.0})).number
        stream, it.instrument.move_s = Stream(it), 1e-6
        it.instrument.turn("photon_ev", 5000.0)
        await it.settled(number)
        rows, _ = await stream.rows()
        assert set(rows["frame"]) == set(stream.true_ev) and rows["pixel_bytes"].all()

    it.run(story)


@pytest.mark.parametrize("threads", [0, 1], ids=["raw lane", "reducing lane"])
def test_a_jump_of_the_energy_by_hand_loses_no_weak_hit(it, threads):
    async def story():
        await it.connect(threads)
        number = (await it.change(set={"photon_ev": 15000.0})).number
        stream, it.instrument.move_s = Stream(it), 1e-6
        it.instrument.turn("photon_ev", 5000.0)
        await it.settled(number)
        await stream.check_nothing_lost()

    it.run(story)


def test_a_jump_by_hand_in_an_outage_of_the_agents_loses_no_weak_hit(it):
    async def story():
        await it.connect()
        await it.change(set={"photon_ev": 15000.0})
        for node in it.cluster.nodes("agent"):
            it.world.kill(node.name)
        stream, it.instrument.move_s = Stream(it), 1e-6
        it.instrument.turn("photon_ev", 5000.0)
        await asyncio.sleep(0.5)
        await stream.check_nothing_lost(as_hits=False)

    it.run(story)


@pytest.mark.parametrize("limit", [{"window_s": 0.2}, {"max_bytes": 8 * spotted().nbytes}], ids=str)
def test_the_wait_for_word_of_a_turn_costs_a_lane_with_little_time_or_memory_no_frame(it, limit):
    async def story():
        it.lane = Lane(host := it.world.host("lane"), it.cluster.nodes("edge"), threads=1, **limit)
        host.spawn(it.lane.run())
        await it.lane.ready()
        stream = Stream(it)
        await asyncio.sleep(1)
        await stream.check_nothing_lost()

    it.run(story)
