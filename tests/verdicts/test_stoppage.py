"""A move that stops the jet is worse. A drop-out that follows it by chance is not, nor one that began unseen."""

import numpy as np
import pytest

from beamloop.config.verdicts import VerdictConfig
from beamloop.ledger.counting.epoch_entries import EpochEntries
from beamloop.ledger.counting.epoch_join import EpochJoin
from beamloop.ledger.counting.page_cache import PageCache
from beamloop.ledger.judging.judge import Judge
from beamloop.ledger.judging.verdict_state import VerdictState
from beamloop.model.entries import Grid
from beamloop.model.epochs import Epoch, Watermark
from beamloop.model.records import BatchId, RowFlag
from beamloop.verdicts.counts.stoppage import Stoppage, is_the_moves_doing, stoppage_of
from tests.ledger.entries_by_epoch import GRID, calm_review, finished
from tests.ledger.hutch import frame_records
from tests.ledger.test_insights import READER
from tests.verdicts.test_dropouts import slices_of, spells, stay

RUNS, GONE, RINGLESS, SHUT, NO_BEAM, LOST = "r", "g", "c", "s", "b", "l"


def folded(*stays, places=(0, 1, 2), air=0.5, shut=0.0, flags=0, monitor=np.nan):
    """The last epoch, and its verdict. Each stay has a letter for each second, and its records come twice.

    Frames behind a closed shutter have the background `shut`, and these `flags`. With beam, the monitor reads
    `monitor`.
    """
    tally = EpochJoin(Grid.at(1000), READER)
    judge, ends = Judge(tally, VerdictConfig()), [0, *np.cumsum([1000 * len(it) for it in stays]).tolist()]
    epochs = [Epoch(n, "steady", 1, ends[n], ends[n + 1], {"jet_um": places[n]}) for n in range(len(stays))]
    tally.apply_map(epochs, Watermark(1, ends[-1], ends[-1], 0, 0))
    for second, state in enumerate("".join(stays)):
        hit = np.random.default_rng(second).random(1000) < 0.01 * (state in (RUNS, RINGLESS))
        records = frame_records(1000 * second + np.arange(1000), hit=hit)
        records.rows["flags"] |= RowFlag.NO_SOLVENT.value * (state != RUNS)
        records.rows["background"] = air * (state not in (SHUT, NO_BEAM))
        records.rows["background"] += shut * (state == SHUT)
        records.rows["flags"] |= int(flags) * (state == SHUT)
        records.rows["monitor"] = 0 if state == NO_BEAM else monitor
        for stream in () if state == LOST else (1, 2):
            tally.take(BatchId(stream, second), records)
        judge.note(tally.fold())
    return tally.entries_by_epoch[-1], judge.show(tally.entries_by_epoch[-1]).verdict


@pytest.mark.parametrize("stops_s", [0, 0.5])
def test_a_move_that_stops_the_jet_is_worse_within_seconds(stops_s):
    finished(review := calm_review(), 0, 0.1, seconds=10)
    verdicts = stay(review, 1, 0.1, lambda times_s: times_s >= stops_s, seconds=15)
    assert {(it.hit_rate, it.yield_, it.headline) for it in verdicts[5:]} == {
        ("worse", "worse", "Worse: no jet")
    }
    assert (review.verdict(0, 1).yield_, review.best([0, 1])) == ("better", 0)
    successor = calm_review()
    for number in 0, 1:
        successor.restore(number, review.checkpoint(number))
    assert successor.verdict(1, 0).yield_ == "worse"


@pytest.mark.parametrize("after", [GONE * 6, GONE * 3 + SHUT * 5 + GONE * 3, GONE * 6 + NO_BEAM * 9])
def test_a_jet_that_was_seen_to_be_gone_for_long_enough_is_put_down_to_the_move(after):
    assert folded(RUNS * 5 + SHUT * 20 + RUNS * 5, after)[1].headline == "Worse: no jet"


@pytest.mark.parametrize("after", [SHUT * 12, GONE + SHUT * 12, SHUT * 320])
def test_a_shutter_that_closes_at_a_move_is_no_stopped_jet(after):
    epoch_entries, verdict = folded(RUNS * 12, after)
    assert (verdict.hit_rate, verdict.yield_) == ("undecided", "undecided")
    assert (
        EpochEntries.restored(epoch_entries.saved(), epoch_entries.grid, PageCache(epoch_entries.grid)).dark[
            30
        ]
        == 50
    )


@pytest.mark.parametrize(("drift", "flags"), [(0.01, 0), (0.05, 0), (0.14, 0), (0.2, RowFlag.MODULE_DRIFT)])
def test_a_pedestal_that_is_too_high_is_not_taken_for_beam(drift, flags):
    verdict = folded(RUNS * 12, SHUT * 12, shut=drift, flags=flags)[1]
    assert (verdict.hit_rate, verdict.yield_) == ("undecided", "undecided")


@pytest.mark.parametrize("air", [0.5, 0.05, 0.0])
def test_a_shutter_behind_the_monitor_that_closes_at_a_move_is_no_stopped_jet(air):
    verdict = folded(RUNS * 12, SHUT * 12, air=air, monitor=1.0)[1]
    assert (verdict.hit_rate, verdict.yield_) == ("undecided", "undecided")
    assert verdict.headline == "No hits since the move: no jet, or no beam"


def test_with_a_monitor_a_jet_that_stops_in_frames_that_show_beam_is_worse():
    assert folded(RUNS * 12, GONE * 12, monitor=1.0)[1].headline == "Worse: no jet"


@pytest.mark.parametrize(
    ("stays", "air", "headline"),
    [
        ([GONE * 2], 0.05, "No hits since the move: no jet, or no beam"),
        ([GONE * 12], 0.0, "No hits since the move: no jet, or no beam"),
        ([SHUT * 12], 0.5, "No hits since the move: no jet, or no beam"),
        ([NO_BEAM * 12], 0.5, "No hits since the move: no beam"),
        ([GONE * 2], 0.5, "No hits since the move: no jet"),
        ([NO_BEAM * 30 + GONE * 2], 0.5, "No hits since the move: no jet"),
        ([RUNS + GONE * 12], 0.0, "The hits stopped: no jet, or no beam"),
        ([GONE * 2, GONE * 12], 0.0, "No hits: no jet, or no beam"),
    ],
)
def test_a_stay_without_jet_is_told_what_was_seen_when_the_move_cannot_be_blamed(stays, air, headline):
    verdict = folded(RUNS * 12, *stays, air=air)[1]
    assert (verdict.hit_rate, verdict.yield_, verdict.headline) == ("undecided", "undecided", headline)


@pytest.mark.parametrize("after", [RINGLESS * 12, LOST * 12, SHUT * 3 + RUNS, RUNS * 8 + SHUT * 4])
def test_hits_are_not_said_to_be_gone_if_they_come_or_were_lost_or_could_be_judged(after):
    assert not folded(RUNS * 12, after)[1].headline.startswith(("No hits", "The hits stopped"))


@pytest.mark.parametrize("unwatched", [NO_BEAM, SHUT, LOST])
@pytest.mark.parametrize(("before_s", "after_s"), [(8, 0), (0, 8), (3, 3)])
def test_a_jet_that_stopped_unwatched_is_not_put_down_to_the_move(unwatched, before_s, after_s):
    verdict = folded(RUNS * 30 + unwatched * before_s, unwatched * after_s + GONE * 30)[1]
    assert (verdict.hit_rate, verdict.yield_) == ("undecided", "undecided")


def test_a_ring_that_goes_while_the_crystals_stay_is_not_worse():
    assert folded(RUNS * 12, RINGLESS * 12)[1].hit_rate == "undecided"
    slices = slices_of(np.ones(3000, bool))
    slices["included"], slices["no_jet"], slices["hits"] = 500, 500, 5
    ringless = stoppage_of(slices, np.zeros(300, int), 0.05, Stoppage())
    assert not is_the_moves_doing(ringless, Stoppage(0.0), 0.5, 4.5, watched_s=60, hit_rate=0.01)


def test_only_the_move_at_which_the_jet_stopped_is_blamed():
    assert folded(RUNS * 30, GONE * 2, GONE * 30)[1].yield_ == "undecided"
    assert folded(RUNS * 12, GONE * 12, places=(0, 0))[1].yield_ == "undecided"


def test_a_jet_that_comes_back_within_the_wait_was_only_upset():
    finished(review := VerdictState(GRID), 0, 0.1, seconds=10)
    assert all(it.yield_ != "worse" for it in stay(review, 1, 0.1, lambda times_s: times_s < 4, seconds=8))


def test_the_call_is_withdrawn_if_the_jet_comes_back_later():
    finished(review := calm_review(), 0, 0.1, seconds=10)
    verdicts = stay(review, 1, 0.1, lambda times_s: times_s < 6, seconds=8)
    assert verdicts[5].yield_ == "worse" != verdicts[7].yield_


def test_a_jet_that_had_stopped_before_the_move_is_not_put_down_to_it():
    stay(review := calm_review(), 0, 0.1, lambda times_s: times_s > 10, seconds=14)
    assert all(it.yield_ == "undecided" for it in stay(review, 1, 0.1, lambda times_s: times_s >= 0))


@pytest.mark.parametrize(("move_s", "wait_s"), [(0.5, 1.2), (0.5, 4.5), (7, 4.5)])
@pytest.mark.parametrize(("gap_s", "length_s"), [(2, 0.3), (1, 2), (8, 5), (20, 2), (40, 10), (120, 30)])
def test_dropouts_that_come_by_chance_seldom_pass_for_a_stopped_jet(gap_s, length_s, move_s, wait_s):
    moves, size, dark = 1000, round(20 * move_s) + 300, np.zeros(300, int)
    whole = slices_of(spells(np.random.default_rng(1), 10 * moves * size, gap_s, length_s))
    whole["included"], blamed = whole["captured"], 0
    for shift in whole.reshape(-1, 20, size):
        before, watched_s, ran_s = Stoppage(), 0.0, 0.0
        for slices in shift[:, -300:]:
            looks = [stoppage_of(slices[:end], dark, 0.05, before) for end in range(15, 301, 15)]
            blamed += ran_s > 0 and any(
                is_the_moves_doing(it, before, move_s, wait_s, watched_s=watched_s, hit_rate=0.5)
                for it in looks
            )
            ran_s = 0.05 * np.count_nonzero(slices["usable"])
            before, watched_s = looks[-1] if ran_s else before, watched_s + ran_s
    assert blamed <= 0.02 * moves
