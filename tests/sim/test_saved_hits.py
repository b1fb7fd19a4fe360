"""The check of saved hits runs whatever events a drill has, and the table of copies is of the records that count."""

import numpy as np
import pytest

from beamloop.ledger.counting.rules import trait_bits, traits_of
from beamloop.model.records import CRYSTAL, NO_TAG, OUTCOME, BatchId, Kind, Records, Status, set_sent_tags
from beamloop.sim.checks import Record
from beamloop.sim.checks.saving import check_saving
from beamloop.sim.drill.counted import SCREENED
from beamloop.sim.drill.readback import Holding, keys_of, saved_table
from beamloop.sim.record import SAVED, TRUTH
from beamloop.sim.scenario import parse_scenario
from beamloop.storage.offline import Stored
from tests.storage.site import records_for

FRAMES = np.arange(1000)
REAL = FRAMES % 10 == 0


def status(event, kept):
    truth, saved = np.zeros(len(FRAMES), TRUTH), np.zeros(len(FRAMES), SAVED)
    truth["frame"], truth["t"], truth["crystals"], truth["sent"] = FRAMES, FRAMES / 100, REAL, True
    saved["frame"], saved["copies"], saved["hit"] = FRAMES, 2, kept
    saved["row_copies"] = 2
    checks = check_saving(
        parse_scenario(f"event = [{{ {event} }}]"), Record(truth, saved, [], [], [], [], [])
    )
    return next(check.status for check in checks if check.name.startswith("Saved hits"))


@pytest.mark.parametrize("kind", ["ice", "salt", "streak", "hot_pixels", "pedestal_drift", "module_missing"])
def test_an_event_that_lasts_throughout_excuses_only_one_kind_of_error(kind):
    event, blind = f"kind = '{kind}'", kind == "module_missing"
    assert status(event, REAL) == "passed"
    assert status(event, REAL & (FRAMES >= 100)) == ("passed" if blind else "failed")
    assert status(event, REAL | (FRAMES < 100)) == ("failed" if blind else "passed")


def test_right_hits_during_an_event_do_not_make_up_for_wrong_ones_outside_it():
    assert status("kind = 'ice', at_s = 1", REAL & (FRAMES > 0)) == "failed"


def test_a_copy_counts_only_if_it_is_whole_and_of_the_record_that_wins():
    def holding(name, *batches):
        stored = [Stored(BatchId(1, n), records, whole) for n, (records, whole) in enumerate(batches)]
        return Holding(name, name == "archive").read(stored, keys_of(1, np.array([3])))

    as_blank, outcomes = records_for(1, 1), np.zeros(3, OUTCOME)
    as_blank.rows["frame"] = 3
    outcomes["frame"], outcomes["status"] = [3, 3, 99], [Status.FAILED, Status.INDEXED, Status.INDEXED]
    answers = Records(Kind.OUTCOMES, 1, outcomes, np.empty(0, CRYSTAL))
    holdings = [
        holding("edge0", (records_for(0, 2), True), (records_for(2, 2), True), (records_for(0, 1), True)),
        holding("edge1", (records_for(0, 2), False), (as_blank, True), (records_for(6, 1), False)),
        holding("archive", (records_for(2, 2), True), (answers, True)),
    ]
    assert saved_table(holdings)[["frame", "hit", "copies", "archive_copies", "outcome"]].tolist() == [
        (0, True, 1, 0, 0),
        (1, False, 2, 0, 0),
        (2, False, 2, 1, 0),
        (3, True, 2, 1, Status.INDEXED),
    ]
    assert [[it.rows["frame"][0] for it in each.sampled_frames.values()] for each in holdings] == [
        [3],
        [],
        [3],
    ]
    assert not len(saved_table([]))


@pytest.mark.parametrize("checksum", [0, 0xFFFFFFFF])
@pytest.mark.parametrize("tag", [0, NO_TAG])
def test_hits_are_told_from_blanks_whatever_their_checksum_and_tag(checksum, tag):
    records = records_for(0, 4)
    records.rows["checksum"] = checksum
    set_sent_tags(records.rows, np.full(4, tag, np.uint8))
    holding = Holding("edge0", False).read([Stored(BatchId(1, 0), records, True)], np.empty(0, np.int64))
    assert saved_table([holding])["hit"].tolist() == [True, False, False, True]


class ScreenedByNumber:
    """It takes frame 3 for a streak and frames 6 and 9 for ice. Two times under one number are a dispute."""

    def of(self, records):
        rows, screened = records.rows, np.zeros(len(records.rows), SCREENED)
        screened["hit"] = (rows["n_peaks"] > 0) & ~np.isin(rows["frame"], [3, 6, 9])
        screened["hit_if_indexed"] = np.isin(rows["frame"], [6, 9])
        screened["trait_bits"] = trait_bits(traits_of(rows))
        return screened


def test_a_stored_hit_is_counted_unless_it_is_screened_out_without_a_lattice_or_disputed():
    rival, outcomes = records_for(12, 1), np.zeros(3, OUTCOME)
    rival.rows["time_s"] += 0.001
    outcomes["frame"], outcomes["status"] = [3, 6, 9], [Status.INDEXED, Status.INDEXED, Status.FAILED]
    batches = records_for(0, 16), rival, Records(Kind.OUTCOMES, 1, outcomes, np.empty(0, CRYSTAL))
    stored = [Stored(BatchId(1, n), records, True) for n, records in enumerate(batches)]
    saved = saved_table([Holding("edge0", False).read(stored, np.empty(0, np.int64), ScreenedByNumber())])
    assert saved["frame"][saved["hit"]].tolist() == [0, 3, 6, 9, 12, 15]
    assert saved["frame"][saved["counted"]].tolist() == [0, 6, 15]
