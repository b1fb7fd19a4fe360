"""Bins that are chosen from the numbers, and those that a user writes."""

import numpy as np
import pytest

from beamloop.errors import InputError
from beamloop.shots.bins import bins_over, parse_bins

CHANCE = np.random.default_rng(0)
COLUMNS = np.arange(160)
WELLS_UM = 125.0 * COLUMNS + 800 * (COLUMNS // 20)  # In blocks of twenty.


@pytest.mark.parametrize("jitter_um", [0, 3])
@pytest.mark.parametrize("rows", [2, 160])
def test_each_column_of_a_chip_gets_one_bin(jitter_um, rows):
    numbers = np.tile(WELLS_UM, rows) + CHANCE.normal(0, jitter_um, 160 * rows)
    assert np.array_equal(bins_over(numbers, 200).places(numbers), np.tile(COLUMNS, rows))


@pytest.mark.parametrize("strays", [[], [1e3], [-1e3, 1e3, 2e3], [-1e308, 1e308]])
def test_a_broad_spread_gets_equal_bins_that_hold_every_number(strays):
    numbers = np.append(CHANCE.normal(size=5000), strays)
    bins = bins_over(numbers, 40)
    assert len(bins.centres) == 40 and (bins.places(numbers) >= 0).all()


def test_one_number_has_one_bin_and_none_has_none():
    assert bins_over(np.array([2.0, 2.0]), 5).places(np.array([2.0, 3.0, np.nan])).tolist() == [0, -1, -1]
    assert bins_over(np.empty(0), 5).places(np.array([2.0])).tolist() == [-1]


def test_a_bin_has_its_lower_edge_and_the_last_its_upper_one_too():
    assert parse_bins("0:2:2").places(np.array([-0.1, 0, 1, 2, 2.1, np.nan])).tolist() == [
        -1,
        0,
        1,
        1,
        -1,
        -1,
    ]


@pytest.mark.parametrize("text", ["", "0", "1001", "1:0:3", "0:inf:3", "0:1", "1,1", "0,nan", "2.5", "a"])
def test_what_gives_no_bins_is_refused(text):
    with pytest.raises(InputError, match="gives no bins"):
        parse_bins(text)


@pytest.mark.parametrize("text", ["0:1:10", "0,0.1,0.2,0.3,0.4,0.5,0.6,0.7,0.8,0.9,1"])
@pytest.mark.parametrize(
    "delays",
    [
        np.arange(10) / 10,
        np.arange(10) * 0.1,
        (np.arange(10) / 10).astype("f4"),
        np.arange(10) * 0.1 + 0.3 - 0.1 * 3,
    ],
)
def test_a_delay_on_an_edge_lies_in_the_bin_that_begins_there(text, delays):
    assert parse_bins(text).places(delays.astype(float)).tolist() == [*range(10)]


def test_readings_within_a_tolerance_share_a_bin_and_large_ids_never_do():
    readings = np.array([-0.003, 0.002, 0.996, 1.0, 2.004])
    assert bins_over(readings, 9, 0.01).places(readings, 0.01).tolist() == [0, 0, 1, 1, 2]
    assert parse_bins("0:2:2").places(readings, 0.01).tolist() == [0, 0, 1, 1, 1]
    assert len(bins_over(np.array([0.1, float(np.float32(0.1)), 0.2]), 9).centres) == 2
    ids = 2.0**40 + np.arange(5)
    assert bins_over(ids, 9).places(ids).tolist() == [*range(5)]


@pytest.mark.parametrize("jitter_um", [0, 3])
def test_a_picture_leaves_what_was_not_shot_to_an_empty_bin(jitter_um):
    rows = np.tile(np.r_[0:1250:125, 2500:3750:125], 30) + CHANCE.normal(0, jitter_um, 600)
    bins = bins_over(rows, 200, with_gaps=True)
    assert np.bincount(bins.places(rows)).tolist() == [30] * 10 + [0] + [30] * 10 and not bins.are_pooled
    assert bins.places(np.array([1210.0, 2410.0])).tolist() == [10, 10]
    assert bins_over(rows, 12, with_gaps=True).are_pooled
