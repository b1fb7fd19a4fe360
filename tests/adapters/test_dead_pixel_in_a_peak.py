"""What an export makes of a pixel without a count that lies in a peak."""

import numpy as np
import pytest

from beamloop.adapters.export.pixel_flags import saturated_pixels, without_count
from beamloop.model.records import PEAK
from beamloop.science.pixels import MASKED


def test_a_dead_pixel_in_a_faint_peak_is_not_exported_as_saturated():
    counts, peaks = np.zeros((64, 64), np.int32), np.zeros(1, PEAK)
    counts[31:34, 31:34], counts[32, 33] = 5, MASKED
    peaks["fs"] = peaks["ss"] = 32
    assert not len(saturated_pixels([without_count(counts, peaks)], 0))


def hit(centre, photons, *without_count):
    counts, peaks = np.zeros((64, 64), np.int32), np.zeros(1, PEAK)
    counts[centre - 1 : centre + 2, centre - 1 : centre + 2], peaks["fs"], peaks["ss"] = (
        photons,
        centre,
        centre,
    )
    counts[without_count, without_count] = MASKED
    return counts, peaks


def saturated_in(hits):
    seen = [without_count(*each) for each in hits]
    return [saturated_pixels(seen, place).tolist() for place in range(len(seen))]


def test_other_frames_tell_a_dead_pixel_in_a_bright_peak_from_a_saturated_one_in_a_sharp_peak():
    assert saturated_in([hit(20, 5000, 20), hit(40, 5, 20, 40)]) == [[], [40 * 65]]


def test_a_crystal_that_stays_in_the_beam_may_saturate_a_pixel_in_every_frame():
    assert saturated_in([hit(20, 5000, 20)] * 20) == [[20 * 65]] * 20


def test_a_pixel_that_dies_within_a_file_is_not_exported_as_saturated():
    assert not any(saturated_in([hit(40, 5)] * 100 + [hit(40, 5, 20)] * 100 + [hit(20, 5, 20)]))


@pytest.mark.parametrize("since", [0, 1, 7, 8])
def test_a_pixel_that_has_only_just_died_is_not_exported_as_saturated(since):
    alive, dead = hit(40, 5), hit(40, 5, 20)
    assert not any(saturated_in([alive] * 20 + [dead] * since + [hit(20, 5000, 20)] + [dead] * 3))


def test_a_pixel_that_has_come_back_may_saturate_again():
    hits = [hit(40, 5, 20)] * 20 + [hit(40, 5), hit(20, 5000, 20), hit(40, 5)]
    assert saturated_in(hits) == [[]] * 21 + [[20 * 65], []]


def test_a_neighbour_that_lost_its_packets_does_not_make_a_saturated_pixel_dead():
    lost = hit(40, 5, *range(30))
    assert saturated_in([hit(40, 5), lost, hit(20, 5000, 20), lost, hit(40, 5)])[2] == [20 * 65]
