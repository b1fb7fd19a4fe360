"""Which epochs a command to index again takes in, and what each gets."""

import asyncio
import dataclasses

import msgspec
import pytest
from msgspec.structs import replace

from beamloop.advice.reach import Earlier, with_reach
from beamloop.config.instrument import KnobConfig
from beamloop.control.agent.catalogue import Catalogue
from beamloop.control.agent.corrections import plan
from beamloop.control.agent.sequencer import Sequencer
from beamloop.control.epoch_map import PREFIX, EpochMap, basis_of, map_writes, revision_writes
from beamloop.control.reduction import Surveyed
from beamloop.errors import InputError
from beamloop.ledger.data_sets import newest_of_sample
from beamloop.model.epochs import Epoch
from beamloop.model.indexing import NO_CELL, Indexer, Reindex
from beamloop.model.records import MAX_VERSION
from beamloop.model.results import Advice
from beamloop.model.setups import Setup, content_name
from beamloop.science.cell import Cell, parse_cell
from beamloop.science.geometry import parse_geometry, tiled_geometry
from beamloop.sim.seeded.standins import CELL, GEOMETRY
from beamloop.verdicts.shift.comparability import Indexed, Screened
from tests.control.bench import Bench
from tests.ledger.corrections import OTHER_CELL, shifted


class Shift:
    """The agent's catalogue, filled by hand."""

    def __init__(self, **knobs):
        self.cluster, self.catalogue, self.order = Bench(more_knobs=knobs).cluster, Catalogue(EpochMap()), 0

    def open(self, geometry=GEOMETRY, sample="a", cell=None, indexer="builtin"):
        catalogue, text = self.catalogue, geometry.text()
        catalogue.keep(name := content_name(text.encode()), text)
        setup, number = Setup(name, 12, 1.0, False), len(catalogue.epochs)
        indexing = replace(catalogue.indexing_under(setup), indexer=Indexer(indexer))
        epoch = Epoch(number, "steady", 1, number, number + 1, {"sample": sample}, cell=cell or CELL.text())
        catalogue.with_geometries(map_writes([replace(epoch, setup=setup, indexing=indexing)], None))

    def reindex(self, clens_mm=(), **fields):
        correction = plan(
            Reindex(**fields), self.cluster, self.catalogue, "", surveyed=Surveyed(unused_clens_mm=clens_mm)
        )
        for name, text in correction.geometries.items():
            self.catalogue.keep(name, text)
        self.order += 1
        self.catalogue.with_geometries(revision_writes(self.order, correction.revisions))
        return sorted(number for it in correction.revisions for number in it.epochs)

    def places(self):
        """For each epoch, how far its panel is shifted, and its distance."""
        geometries = map(self.catalogue.geometry_of, self.catalogue.epochs)
        return [(it.panels[0].corner[1] + 128, it.distance_mm) for it in geometries]

    def differences(self, first, second):
        return Indexed.of(self.catalogue.epochs[first]).differences(Indexed.of(self.catalogue.epochs[second]))


def test_a_geometry_goes_to_every_epoch_with_the_same_fault_and_each_keeps_its_own_distance():
    shift = Shift()
    shift.open(parse_geometry(shifted(30)))
    shift.open(GEOMETRY.supplied(150), sample="b")
    shift.open()
    assert shift.differences(1, 2) == []
    corrected = shifted(8, GEOMETRY.supplied(102))
    assert shift.reindex(geometry=corrected) == [1, 2]
    shift.open()
    shift.open(GEOMETRY.supplied(200))
    assert shift.places() == [(30, 100), (8, 150), (8, 102), (8, 102), (8, 200)]
    assert (shift.differences(0, 1), shift.differences(1, 4)) == (["geometries"], [])
    with pytest.raises(InputError, match="would change nothing"):
        shift.reindex(geometry=corrected.replace("0.102", "0.2"))
    shift.open(parse_geometry(shifted(9)))
    assert shift.places()[-1] == (9, 100)


def test_a_distance_alone_is_a_correction_unless_a_knob_gives_it():
    shift, with_knob = Shift(), Shift(distance_mm=KnobConfig((50, 300)))
    for each in shift, shift, with_knob:
        each.open()
    assert shift.reindex(geometry=GEOMETRY.supplied(103).text(), epochs=(1,)) == [1]
    assert (shift.places(), shift.differences(0, 1)) == ([(0, 100), (0, 103)], ["geometries"])
    with pytest.raises(InputError, match="coffset"):
        with_knob.reindex(geometry=GEOMETRY.supplied(103).text())


def test_a_distance_that_a_knob_overrules_takes_no_epoch_from_before_a_sideways_move():
    shift, moved = Shift(distance_mm=KnobConfig((50, 300))), shifted(8)
    shift.open()
    shift.open(parse_geometry(moved))
    with pytest.raises(InputError, match="coffset"):
        shift.reindex(geometry=shifted(8, GEOMETRY.supplied(101)))
    assert shift.reindex(geometry=moved) == [0]


def test_a_distance_that_the_cluster_file_overrules_takes_no_epoch_from_before_a_sideways_move():
    shift, moved = Shift(), shifted(8)
    shift.cluster = replace(shift.cluster, detector=replace(shift.cluster.detector, distance_mm=120.0))
    shift.open(GEOMETRY.supplied(120))
    shift.open(parse_geometry(moved).supplied(120))
    loaded_mm = (parse_geometry(moved).distance_mm,)
    for clen_mm in 101, 120:
        with pytest.raises(InputError, match="coffset"):
            shift.reindex(clens_mm=loaded_mm, geometry=shifted(8, GEOMETRY.supplied(clen_mm)))
    assert shift.reindex(clens_mm=loaded_mm, geometry=moved) == [0]


def test_a_correction_of_some_epochs_can_be_carried_on_to_the_others_with_that_fault():
    shift = Shift()
    for geometry in parse_geometry(shifted(30)), GEOMETRY, GEOMETRY:
        shift.open(geometry)
    assert shift.reindex(geometry=shifted(8), epochs=(2,)) == [2]
    assert (shift.reindex(), shift.places()) == ([1], [(30, 100), (8, 100), (8, 100)])


@pytest.mark.parametrize(
    "change",
    [
        lambda shift, offer: shift.reindex(**offer),
        lambda shift, _: shift.reindex(geometry=shifted(3)),
        lambda shift, _: shift.open(GEOMETRY.supplied(150)),
        lambda shift, _: shift.open(sample="b"),
        lambda shift, _: shift.open(cell=OTHER_CELL),
    ],
)
def test_an_offer_holds_only_for_what_it_was_measured_on(change):
    shift = Shift()
    shift.open()
    offer = {"shift_mm": (0.0, 1.0, 0.0), "basis": basis_of(shift.catalogue.epochs[0])}
    shift.open()
    assert plan(Reindex(**offer, epochs=(0,)), shift.cluster, shift.catalogue, "").revisions[0].epochs == (
        0,
        1,
    )
    change(shift, offer)
    with pytest.raises(InputError, match="applied already"):
        shift.reindex(**offer)


@pytest.mark.parametrize("offered", [{"shift_mm": (0.0, 1.0, 0.0)}, {"cell": OTHER_CELL}])
@pytest.mark.parametrize(("known", "reached"), [(None, [3]), ((2,), [2, 3]), ((0, 2), [0, 2, 3])])
def test_an_offer_reaches_only_the_epochs_that_it_names_and_those_since(offered, known, reached):
    shift = Shift()
    for distance_mm in 100, 100, 130, 130:
        shift.open(GEOMETRY.supplied(distance_mm))
    assert shift.reindex(**offered, epochs=known, basis=basis_of(shift.catalogue.epochs[2])) == reached
    assert [distance_mm for _, distance_mm in shift.places()] == [100, 100, 130, 130]


def test_an_offer_with_stretches_reaches_all_that_have_the_fault_and_no_other():
    shift, sound = Shift(), {0, 7, 8, 40, 1150}
    for _ in range(1200):
        shift.open()
    basis = basis_of(shift.catalogue.epochs[-1])
    faulty = Advice(1199, basis, 200, 200, 20, 180, offer=Reindex(cell=OTHER_CELL, basis=basis))
    own = {True: replace(faulty, offer=None), False: faulty}
    offer = with_reach(faulty, [Earlier(n, basis, own[n in sound], 0, 0) for n in range(1198, -1, -1)]).offer
    assert len(offer.epochs) == 1000 and offer.stretches == ((1, 6), (9, 39), (41, 198))
    sent = msgspec.json.decode(msgspec.json.encode(offer), type=Reindex)
    assert shift.reindex(**msgspec.structs.asdict(sent)) == sorted(set(range(1200)) - sound)


@pytest.mark.parametrize(
    ("is_offer", "stretches"), [(False, ((0, 0),)), (True, ((0, 1), (1, 1))), (True, ((1, 0),))]
)
def test_stretches_that_no_offer_has_are_refused(is_offer, stretches):
    shift = Shift()
    shift.open()
    shift.open()
    with pytest.raises(InputError, match="stretches"):
        shift.reindex(
            cell=OTHER_CELL, basis=basis_of(shift.catalogue.epochs[1]) * is_offer, stretches=stretches
        )


def test_an_offered_cell_also_reaches_the_samples_epochs_that_have_none():
    shift = Shift()
    for sample, cell in ("a", NO_CELL), ("b", NO_CELL), ("a", None), ("a", NO_CELL):
        shift.open(sample=sample, cell=cell)
    assert shift.reindex(cell=OTHER_CELL, basis=basis_of(shift.catalogue.epochs[3])) == [0, 3]


def test_a_sample_without_a_cell_takes_none_away_from_its_earlier_epochs():
    shift = Shift()
    shift.open()
    shift.open(cell=NO_CELL)
    with pytest.raises(InputError, match="change nothing"):
        shift.reindex()
    assert shift.reindex(cell=OTHER_CELL) == [1]


@pytest.mark.parametrize("pixels", [0, 8])
@pytest.mark.parametrize("values", [(102, 9500), (100, 9520)])
def test_loading_the_corrected_file_ends_the_correction_and_the_epochs_are_still_compared(pixels, values):
    shift, refined = Shift(), parse_geometry(shifted(pixels, GEOMETRY.supplied(*values)))
    shift.open()
    shift.reindex(geometry=refined.text(), energy_from="frames")
    for geometry in GEOMETRY, refined, refined, refined.supplied(100, 9500):  # The last is a real move.
        shift.open(geometry)
    assert shift.places() == [(pixels, values[0])] * 4 + [(pixels, 100)]
    energies = [shift.catalogue.geometry_of(it).photon_ev for it in shift.catalogue.epochs]
    assert energies == [values[1]] * 4 + [9500]
    assert [shift.differences(0, it) for it in range(5)] == [[]] * 5


def test_a_corrected_distance_holds_again_when_the_detector_returns_to_it():
    shift = Shift()
    shift.open()
    shift.reindex(geometry=GEOMETRY.supplied(102).text())
    for distance_mm in 150, 100:
        shift.open(GEOMETRY.supplied(distance_mm))
    assert shift.places() == [(0, 102), (0, 150), (0, 102)]
    shift.reindex(geometry=GEOMETRY.supplied(103).text())
    assert shift.places() == [(0, 103), (0, 150), (0, 103)]
    shift.reindex(geometry=GEOMETRY.text())
    assert shift.places() == [(0, 100), (0, 150), (0, 100)]


@pytest.mark.parametrize("pixels", [0, 8])
@pytest.mark.parametrize("with_file", [False, True])
@pytest.mark.parametrize("loaded", [False, True])
def test_a_correction_tried_on_the_current_epoch_is_carried_on_with_its_distance(pixels, with_file, loaded):
    shift, refined = Shift(), shifted(pixels, GEOMETRY.supplied(102))
    for distance_mm in 100, 150, 100:
        shift.open(GEOMETRY.supplied(distance_mm))
    shift.reindex(geometry=refined, epochs=(2,))
    if loaded:
        shift.open(parse_geometry(refined))
    assert shift.reindex(**{"geometry": refined} if with_file else {}) == [0, 1]
    assert shift.places() == [(pixels, 102), (pixels, 150)] + [(pixels, 102)] * (1 + loaded)
    assert shift.differences(0, 2) == []


def test_a_file_that_was_steered_first_corrects_the_distance_of_the_epochs_that_are_named():
    shift, refined = Shift(), shifted(8, GEOMETRY.supplied(102))
    shift.open()
    shift.open(parse_geometry(refined))
    assert shift.reindex(geometry=refined, epochs=(0,)) == [0]
    assert shift.places() == [(8, 102)] * 2


@pytest.mark.parametrize("epochs", [None, (0, 1)])
@pytest.mark.parametrize("distance_mm", [100.5, 104, 150])
def test_a_steered_file_that_also_moved_the_detector_is_not_taken_for_a_correction_of_the_distance(
    distance_mm, epochs
):
    shift, moved = Shift(), shifted(8, GEOMETRY.supplied(distance_mm))
    shift.open()
    shift.open(parse_geometry(moved))
    with pytest.raises(InputError, match="If that was a move"):
        shift.reindex(geometry=moved, epochs=epochs)
    assert (shift.reindex(), shift.places()) == ([0], [(8, 100), (8, distance_mm)])


def test_hit_rates_are_compared_across_a_move_and_not_across_a_correction():
    def differ(first, second):
        return Screened.of(shift.catalogue.epochs[first]).differs_from(
            Screened.of(shift.catalogue.epochs[second])
        )

    shift = Shift()
    for geometry in GEOMETRY, GEOMETRY, GEOMETRY.supplied(102):
        shift.open(geometry)
    assert not differ(1, 2)
    shift.reindex(geometry=GEOMETRY.supplied(102).text(), epochs=(1,))
    assert (differ(0, 1), differ(1, 2)) == (False, True)
    for distance_mm in 102, 150:
        shift.open(parse_geometry(shifted(8, GEOMETRY.supplied(distance_mm))))
    assert (differ(2, 3), differ(3, 4)) == (True, False)


def test_a_cell_goes_only_to_the_same_sample():
    shift = Shift()
    for sample in "aba":
        shift.open(sample=sample)
    assert shift.reindex(cell=OTHER_CELL.upper().replace(" = ", "=")) == [0, 2]
    assert [it.cell for it in shift.catalogue.epochs] == [OTHER_CELL, CELL.text(), OTHER_CELL]
    assert (shift.differences(0, 1), shift.catalogue.epochs[0].at_version(0).cell) == ([], CELL.text())


def test_an_epoch_without_a_cell_gets_one():
    shift = Shift()
    shift.open()
    shift.catalogue.epochs[0] = replace(shift.catalogue.epochs[0], cell="")
    shift.open(cell=OTHER_CELL)
    assert shift.differences(0, 1) == ["cells"]
    assert (shift.reindex(cell=OTHER_CELL), shift.catalogue.epochs[0].cell) == ([0], OTHER_CELL)


@pytest.mark.parametrize(
    ("change", "what"),
    [
        ({"geometry": parse_geometry(shifted(8))}, "geometries"),
        ({"cell": OTHER_CELL}, "cells"),
        ({"indexer": "x"}, "indexers"),
    ],
)
def test_without_a_file_earlier_epochs_get_what_is_in_force(change, what):
    shift = Shift()
    for fields in {}, {}, change:
        shift.open(**fields)
    assert shift.differences(1, 2) == [what]
    assert (shift.reindex(), shift.differences(1, 2)) == ([0, 1], [])
    with pytest.raises(InputError, match="would change nothing"):
        shift.reindex()


@pytest.mark.parametrize(
    ("fields", "words"),
    [
        ({"epochs": (1,)}, "There is no epoch 1"),
        ({"epochs": (-1,)}, "There is no epoch -1"),
        ({"epochs": ()}, "empty"),
        ({"geometry": ""}, "The geometry cannot be used"),
        ({"geometry": CELL.text()}, "The geometry cannot be used"),
        ({"geometry": tiled_geometry((64, 64), 0.4, 100.0, 9500.0).text()}, "frames of 64 x 64"),
        ({"geometry": dataclasses.replace(GEOMETRY, distance_mm=-5).text()}, "impossible"),
        ({"cell": GEOMETRY.text()}, "cell"),
    ],
)
def test_a_slip_is_refused(fields, words):
    shift = Shift()
    shift.open()
    with pytest.raises(InputError, match=words):
        shift.reindex(**fields)


def test_versions_never_outgrow_the_room_in_an_outcome():
    shift = Shift()
    shift.open()
    for _ in range(MAX_VERSION):
        shift.reindex(epochs=(0,))
    with pytest.raises(InputError, match="which is the most"):
        shift.reindex(epochs=(0,))


def test_the_command_applies_once_and_outlasts_the_store_and_the_agents():
    bench = Bench()

    async def story():
        before = await bench.change(set={"jet_um": 5.0})
        command = bench.command(reindex=Reindex(cell=OTHER_CELL))
        reply = await bench.steering.submit(command)
        after = await bench.settled(before.number)
        assert (reply.status, after.cause, after.cell) == ("accepted", command.id, OTHER_CELL)
        assert "indexed again" in (await bench.send(epoch=before.number, set={"jet_um": 6.0})).reason
        for name in "store0", "agent0", "agent1":
            bench.world.wipe(name)
            bench.world.start(name)
        await asyncio.sleep(3)
        assert await bench.steering.submit(command) == reply
        assert (await bench.change(set={"jet_um": 7.0})).cell == OTHER_CELL
        (rebuilt := EpochMap()).apply(await bench.store.scan(PREFIX), None)
        assert rebuilt.epochs == bench.map.epochs
        versions = {it.number: it.indexing.version for it in rebuilt.epochs if it.indexing.version}
        assert (
            versions == (await bench.decision(command.id)).reindexed == dict.fromkeys(range(after.number), 1)
        )

    bench.run(story)


def test_epochs_that_name_no_indexer_keep_the_first_that_an_agent_starts_with(monkeypatch):
    bench = Bench()
    monkeypatch.setattr(Sequencer, "on_indexer", lambda *_: None)  # As in 0.2.

    async def restart(indexer, *wiped):
        bench.cluster = replace(bench.cluster, indexing=replace(bench.cluster.indexing, indexer=indexer))
        for name in "agent0", "agent1", *wiped:
            bench.world.wipe(name)
            bench.world.start(name)
        await asyncio.sleep(5)

    async def story():
        old = (await bench.change(set={"jet_um": 5.0})).number
        assert {it.indexing.indexer for it in bench.map.epochs} == {Indexer()}
        monkeypatch.undo()
        await restart("first")
        await restart("second", "store0")
        (rebuilt := EpochMap()).apply(await bench.store.scan(PREFIX), None)
        assert rebuilt.epochs == bench.map.epochs
        names = [it.indexing.indexer.name for it in rebuilt.epochs]
        assert (set(names[: old + 1]), names[-1]) == ({"first"}, "second")
        command = bench.command(reindex=Reindex())
        await bench.steering.submit(command)
        assert set((await bench.decision(command.id)).reindexed) >= set(range(old + 1))

    bench.run(story)


@pytest.mark.parametrize(
    ("story", "last_given"),
    [
        ("P4 P422 0:P43212", "P43212"),
        ("P4 P4 0:P43212 P422", "P422"),
        ("P4 P4 0:P43212 P4 P4", "P43212"),  # Later epochs only go on with the older file.
        ("P4 P4 0:P43212 P422 P4", "P4"),
        ("P4 0:P43212 P43212 P4", "P4"),
        ("P4 P4 0:P43212 P422 0:", "P422"),  # Indexed again with no new file.
        ("P4 P422 0:P43212 P422 0:", "P43212"),
    ],
)
def test_the_later_of_a_reindexing_and_a_new_cell_file_gives_the_space_group(story, last_given):
    """A word opens an epoch with that space group, or indexes epoch 0 again with it."""
    shift = Shift()
    for word in story.split():
        group = word.removeprefix("0:")
        cell = Cell.from_space_group((79, 79, 38, 90, 90, 90), group).text() if group else None
        shift.open(cell=cell) if group == word else shift.reindex(cell=cell, epochs=(0,))
    epochs = shift.catalogue.epochs
    assert parse_cell(newest_of_sample(epochs[0], epochs).cell).space_group.replace(" ", "") == last_given
