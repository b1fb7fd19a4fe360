"""Which crystals a prediction rests on, on a whole cluster in virtual time."""

import asyncio
import dataclasses
import io
from contextlib import closing
from functools import partial
from types import SimpleNamespace

import msgspec
import numpy as np
import pytest
import zstandard

from beamloop.api.wording.completeness_wording import worded
from beamloop.config.instrument import InstrumentConfig, KnobConfig
from beamloop.errors import BeamloopError, Unreachable
from beamloop.ledger.completeness import crystals, service
from beamloop.ledger.completeness.queries import CompletenessAnswer, CompletenessQuery
from beamloop.ledger.completeness.service import CompletenessService
from beamloop.ledger.counting.epoch_join import EpochJoin
from beamloop.ledger.data_set_index import data_set_of, epochs_with
from beamloop.ledger.data_sets import divided_into_data_sets
from beamloop.ledger.judging.best_setting import sample_of
from beamloop.ledger.queries.messages import SummaryAnswer, SummaryQuery
from beamloop.model.completeness import Aim
from beamloop.model.entries import Grid
from beamloop.model.epochs import Epoch
from beamloop.model.setups import content_name
from beamloop.net.background import Background
from beamloop.net.calls import Caller
from beamloop.refine.predicting import ORIENTED, Job, work_out
from beamloop.science.cell import Cell
from beamloop.sim.seeded.standins import CELL
from beamloop.storage.service import READERS_WAIT_S, Storage
from beamloop.verdicts.shift.comparability import Indexed
from tests.ledger.corrections import OTHER_CELL, Shift, shifted
from tests.ledger.hutch import READER

AIM = Aim(resolution_a=8.0, half_width=0.005, completeness=0.01, multiplicity=1e4)


@pytest.fixture(autouse=True)
def jobs(monkeypatch):
    done = []

    async def run_in_place(_, function, encoded):
        await asyncio.sleep(1)
        done.append(msgspec.msgpack.decode(encoded, type=Job))
        # A stand-in reducer's mask has not the shape of its frames.
        return function(msgspec.msgpack.encode(msgspec.structs.replace(done[-1], masks={})))

    monkeypatch.setattr(Background, "run", run_in_place)
    return done


async def ask(shift, query, kind):
    with closing(Caller(shift.world.host("scientist"), f"{await shift.active('ledger')}:1")) as ledger:
        return await ledger.call(query, kind, timeout_s=1)


async def until(shift, condition, epoch=0):
    async with asyncio.timeout(60):
        while True:
            await asyncio.sleep(0.2)
            try:
                answer = (await ask(shift, CompletenessQuery(epoch, AIM), CompletenessAnswer)).completeness
            except (BeamloopError, TypeError):  # No ledger leads.
                continue
            if condition(answer):
                return answer


async def at_rest(shift):
    """The steady epochs' results, and the prediction, once the detector has stopped."""
    shift._detector.stop()
    await asyncio.sleep(shift.cluster.detector.resend_window_s + 3)
    results = await shift.until(lambda it: all(r.remote.hits_refined == r.edge.hits for r in it.values()))
    steady = [it for it in results.values() if it.kind == "steady"]
    return steady, await until(shift, lambda it: it.state == "current")


def test_each_crystal_counts_once_through_faults_and_indexing_again(jobs):
    async def story(shift):
        await shift.moves(1, 2)
        await until(shift, lambda it: it.predicted)
        shift.world.set_link_down(True)
        silent = await until(shift, lambda it: it.state == "centre_silent" and it.age_s > 5)
        assert await shift.reindex(geometry=shifted(5))
        again = await until(shift, lambda it: it.state == "indexing_again")
        assert again.predicted == silent.predicted and again.age_s > silent.age_s
        shift.world.set_link_down(False)
        await shift.faults.restart(shift.cluster.named(await shift.active("ledger")))
        await until(shift, lambda it: it.predicted and it.state == "working")
        await asyncio.gather(*map(shift.faults.restart, shift.cluster.nodes("broker")))
        steady, answer = await at_rest(shift)
        indexed = [it.remote.indexed for it in steady]
        assert answer.predicted.crystals == answer.predicted.crystals_used == sum(indexed)
        parts = [np.frombuffer(part.crystals, ORIENTED) for part in jobs[-1].parts]
        assert list(map(len, parts)) == indexed and jobs[-1].geometries == [shifted(5)]
        for result, part in zip(steady, parts, strict=True):
            assert part["resolution_a"] == pytest.approx(result.remote.resolution_a.value, rel=0.01)

    Shift(1, story).play()


def test_a_long_shift_is_sampled_only_when_asked_and_its_beam_time_is_the_summarys(jobs, monkeypatch):
    monkeypatch.setattr(crystals, "MAX_FRAMES", 60)
    monkeypatch.setattr(crystals, "STRETCH_FRAMES", 1)
    monkeypatch.setattr(crystals, "ENOUGH_STRETCHES", 4)
    monkeypatch.setattr("beamloop.science.completeness.predict.SHELLS", 1)

    async def story(shift):
        await shift.moves(1, 6)
        assert not jobs
        steady, answer = await at_rest(shift)
        assert answer.predicted.crystals == sum(it.remote.indexed for it in steady) > 200
        assert 10 < answer.predicted.crystals_used < 90
        summary = (await ask(shift, SummaryQuery(answer.epoch, answer.target_indexed), SummaryAnswer)).summary
        assert answer.beam_time_needed_s == summary.beam_time_needed_s
        assert answer.beam_time_needed_s.value > 0
        for_signal = CompletenessQuery(0, AIM, 3 * answer.predicted.crystals_needed)
        longer = (await ask(shift, for_signal, CompletenessAnswer)).completeness
        assert longer.target_indexed == pytest.approx(3 * answer.target_indexed, abs=3)
        assert longer.beam_time_needed_s.value > 3 * answer.beam_time_needed_s.value

    Shift(2, story).play()


@pytest.fixture
def busy_edges(monkeypatch):
    fetch = Storage._fetch

    async def fetch_late(*arguments):
        await asyncio.sleep(READERS_WAIT_S)
        return await fetch(*arguments)

    monkeypatch.setattr(Storage, "_fetch", fetch_late)


def test_the_waits_for_many_epochs_do_not_add_up(jobs, busy_edges):
    async def story(shift):
        await shift.moves(23, 1.5)
        began = shift.world.now()
        await until(shift, lambda it: it.predicted)
        assert len(jobs[0].parts) == 24
        assert (
            shift.world.now() - began < 24 * 2 * READERS_WAIT_S
        )  # One wait for outcomes, and one for peaks.

    Shift(2, story).play()


def test_a_prediction_comes_soon_though_busy_edge_nodes_keep_each_reader_waiting(jobs, busy_edges):
    async def story(shift):
        await shift.moves(1, 6)
        began = shift.world.now()
        await until(shift, lambda it: it.predicted)
        assert len(jobs[0].spotted) == crystals.SPOTTED
        assert shift.world.now() - began < 6

    Shift(2, story).play()


@pytest.mark.parametrize("error", [Unreachable, ZeroDivisionError])
def test_a_first_prediction_is_soon_tried_again_after_a_slow_failure(jobs, monkeypatch, error):
    refresh = crystals.CrystalSample.refresh

    async def fail_once(*_):
        monkeypatch.setattr(crystals.CrystalSample, "refresh", refresh)
        await asyncio.sleep(8)
        raise error("The edge nodes do not answer.")

    monkeypatch.setattr(crystals.CrystalSample, "refresh", fail_once)

    async def story(shift):
        await shift.moves(1, 6)
        began = shift.world.now()
        await until(shift, lambda it: it.predicted)
        assert shift.world.now() - began < 15

    Shift(2, story).play()


def test_a_knob_that_is_not_mere_alignment_separates_data_sets(monkeypatch):
    monkeypatch.setattr("beamloop.config.instrument.ALIGNMENT_KNOBS", ("jet_um",))

    async def story(shift):
        for move in {"dilution": 8.0}, {"dilution": 4.0005}, {"jet_um": 3.0}:
            await asyncio.sleep(3)
            assert await shift.command(set=move)
        await asyncio.sleep(3)
        steady, _ = await at_rest(shift)
        for dilution in 4, 8:
            own = [it for it in steady if round(it.setting["dilution"]) == dilution]
            answer = await until(shift, lambda it: it.state == "current", own[0].epoch)
            summary = (await ask(shift, SummaryQuery(own[-1].epoch, 1), SummaryAnswer)).summary
            assert answer.predicted.crystals == summary.indexed_so_far == sum(it.remote.indexed for it in own)
            assert (answer.epoch, answer.knobs) == (own[-1].epoch, {"dilution": dilution})

    Shift(1, story).play()


@pytest.mark.parametrize("change", [{"min_peaks": 20.0}, {"mask": "new.h5"}])
def test_a_change_of_the_reduction_starts_no_new_data_set(change):
    settings = {"delay_ps": 1.0}, {"delay_ps": 1.0} | change
    epochs = [Epoch(n, "steady", 1, n, n + 1, setting) for n, setting in enumerate(settings)]
    found = data_sets_of(epochs, InstrumentConfig("counter:1"))[1]
    assert (found.numbers.tolist(), found.knobs) == ([*range(len(epochs))], {"delay_ps": 1.0})


def data_sets_of(epochs, instrument):
    (join := EpochJoin(Grid.at(100), READER)).apply_map(epochs, None)
    return [data_set_of(epoch_entries, join, instrument) for epoch_entries in join.entries_by_epoch]


def test_no_beam_time_is_given_from_a_prediction_for_another_distance(monkeypatch):
    monkeypatch.setattr("beamloop.science.completeness.predict.SHELLS", 1)
    monkeypatch.setattr(service, "distance_of", lambda epoch: 120 - 40 * bool(epoch.setting["jet_um"]))

    async def story(shift):
        await until(shift, lambda it: it.beam_time_needed_s)
        assert await shift.command(set={"jet_um": 1.0})
        moved = await until(shift, lambda it: it.epoch > 0)
        assert moved.beam_time_needed_s is None and worded(moved).headline.startswith("Cannot tell yet")
        await until(shift, lambda it: it.beam_time_needed_s)

    Shift(2, story).play()


def test_a_tags_share_of_the_frames_to_come_is_that_of_the_newest_and_not_of_the_whole_stay():
    sample = crystals.CrystalSample("on")
    sample.stretches = {(0, n): crystals.Stretch(None, 1.0, 1000, 500 if n < 8 else 50) for n in range(10)}
    assert (sample.tag_share(), sample.tag_share(service.LATEST_INDEXED)) == (0.41, 0.05)


def test_naming_the_space_group_makes_no_new_sample():
    cells = dataclasses.replace(CELL, space_group="").text(), CELL.text()
    before, after = (Epoch(0, "steady", 0, 0, None, {}, cell=cell) for cell in cells)
    assert before.cell != after.cell and not Indexed.of(before).differences(Indexed.of(after))
    entries_by_epoch = [SimpleNamespace(epoch=before), SimpleNamespace(epoch=after)]
    assert sample_of(entries_by_epoch[0]) == sample_of(entries_by_epoch[1])


def test_a_cell_that_is_corrected_while_crystals_are_read_neither_joins_them_nor_ends_the_ledger(
    jobs, monkeypatch
):
    refresh, read, corrected = crystals.CrystalSample.refresh, asyncio.Event(), asyncio.Event()

    async def slowly(*arguments):
        await refresh(*arguments)
        read.set()
        await corrected.wait()

    async def story(shift):
        await shift.moves(1, 2)
        kinds = {number: it.kind for number, it in (await shift.results()).items()}
        assert kinds == {0: "steady", 1: "transition", 2: "steady"}
        await ask(shift, CompletenessQuery(1, AIM), CompletenessAnswer)
        await read.wait()
        assert await shift.reindex(cell=OTHER_CELL, epochs=(0, 2))
        await shift.until(lambda it: it[0].indexing.version and it[2].indexing.version)
        corrected.set()
        await asyncio.sleep(4)
        assert [job.cell for job in jobs] == [CELL.text()]

    monkeypatch.setattr(crystals.CrystalSample, "refresh", slowly)
    Shift(1, story).play()


def test_the_prediction_is_given_the_mask_that_the_frames_were_reduced_with(jobs):
    async def story(shift):
        await shift.moves(1, 2)
        await until(shift, lambda it: it.predicted)
        ((name, mask),) = jobs[-1].masks.items()
        assert {part.mask for part in jobs[-1].parts} == {name} == {content_name(zstandard.decompress(mask))}
        np.save(file := io.BytesIO(), np.ones((256, 256), bool))
        hidden = msgspec.structs.replace(jobs[-1], masks={name: zstandard.compress(file.getvalue())})
        assert work_out(msgspec.msgpack.encode(hidden)).overall.multiplicity == 0

    Shift(1, story).play()


@pytest.mark.parametrize("delays", [[0.6 * n for n in range(7)], [0, 1.6, 0.8], [0, 2, 1]])
def test_steps_within_the_tolerance_give_the_same_data_sets_as_in_an_export(delays):
    instrument = InstrumentConfig(
        "", knobs={"delay": KnobConfig(limits=(0, 10), tolerance=1.0, manual=True, start=0)}
    )
    epochs = [Epoch(n, "steady", 0, n, n + 1, {"delay": float(it)}) for n, it in enumerate(delays)]
    found = data_sets_of(epochs, instrument)
    for exported in divided_into_data_sets(epochs, instrument):
        for epoch in exported:
            assert [epochs[number] for number in found[epoch.number].numbers] == exported
        assert all(0 <= epoch.setting["delay"] - exported[0].setting["delay"] + 1 <= 2 for epoch in exported)


def test_data_sets_are_divided_again_from_a_corrected_epoch_on_and_a_successor_reads_none(monkeypatch):
    instrument = InstrumentConfig(
        "", knobs={"delay": KnobConfig(limits=(0, 10), tolerance=1.0, manual=True, start=0)}
    )
    epochs = [Epoch(n, "steady", 1, n, n + 1, {"delay": 0.6 * n}) for n in range(6)]
    (join := EpochJoin(Grid.at(100), READER)).apply_map(epochs, None)

    def divided():
        return {tuple(epochs_with(it, join, instrument)) for it in join.entries_by_epoch}

    assert divided() == {(0, 1), (2, 3), (4, 5)}
    join.entries_by_epoch[2].epoch = msgspec.structs.replace(epochs[2], cell=OTHER_CELL)
    join.columns.outdate([2])
    assert divided() == {(0, 1), (2,), (3, 4), (5,)}
    monkeypatch.setattr("beamloop.ledger.data_set_index._INDICES", {})
    epoch_entries = join.entries_by_epoch[4]
    monkeypatch.delattr(type(join.entries_by_epoch), "__getitem__")
    assert epochs_with(epoch_entries, join, instrument).tolist() == [3, 4]


def test_a_prediction_at_rest_follows_a_later_cell_file_of_its_sample(jobs, monkeypatch):
    lower = dataclasses.replace(CELL, space_group="P 4").text()

    async def story(shift):
        await asyncio.sleep(3)
        await at_rest(shift)
        later = Epoch(9, "steady", 9, 0, None, {}, cell=lower)
        monkeypatch.setattr("beamloop.ledger.data_set_index.newest_of_sample", lambda *_: later)
        assert (await until(shift, lambda it: it.state == "current")).predicted.symmetry == "P 4"

    Shift(2, story).play()


def test_a_transition_back_to_a_sample_is_in_that_samples_data_set():
    other = Cell.from_space_group((64, 64, 45, 90, 90, 90), "P43").text()
    story = ("steady", "a", ""), ("steady", "b", other), ("transition", "a", other)
    epochs = [
        Epoch(n, kind, 1, n, n + 1, {"sample": sample}, cell=cell)
        for n, (kind, sample, cell) in enumerate(story)
    ]
    first, _, back = data_sets_of(epochs, InstrumentConfig(""))
    assert (back.key, back.numbers.tolist()) == (first.key, [0])


def test_a_failure_does_not_outlast_its_cell_file():
    (join := EpochJoin(Grid.at(100), READER)).apply_map([Epoch(0, "steady", 1, 0, 10, {})], None)
    ledger_state = SimpleNamespace(join=join, instrument=InstrumentConfig(""))
    host, cluster = SimpleNamespace(now=lambda: 0.0), SimpleNamespace(nodes=lambda _: [])
    ledger = CompletenessService(host, cluster, ledger_state, None, lambda: True, bool)
    ask = partial(ledger._answer, CompletenessQuery(0, Aim()), None)
    asyncio.run(ask())
    [question] = ledger._questions.values()
    question.cell, question.reason = READER.cell_of(join.entries_by_epoch[0].epoch), "It does not fit."
    assert "does not fit" in str(asyncio.run(ask()))
    question.cell = "an earlier file"
    assert "does not fit" not in str(asyncio.run(ask()))
