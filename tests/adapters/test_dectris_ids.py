"""Image ids that leap, through a whole cluster in virtual time."""

import asyncio

import pytest

from tests.adapters.stream2 import end, image, start
from tests.adapters.test_dectris import BLANK, RATE_HZ, Beamline


def run_with(number_of):
    """Six seconds of images, whose ids are `number_of` their places."""
    beamline, counts = Beamline(), []

    async def story():
        beamline.queue.append(start())
        for place in range(600):
            await asyncio.sleep(1 / RATE_HZ)
            beamline.queue.append(image(number_of(place), BLANK, place / RATE_HZ))
        beamline.queue.append(end())
        counts.extend(await beamline.counts_when_final())

    beamline.run(story)
    return counts, [result for result in beamline.results if result.kind == "steady"]


def test_one_damaged_id_costs_only_its_image():
    counts, steady = run_with(lambda place: 2**32 if place == 200 else place)
    assert counts == [[599, 600]]
    assert steady[-1].edge.coverage.included > 500


@pytest.mark.parametrize("size", [10**9, 2**32])
def test_after_a_leap_every_image_counts_and_a_steady_epoch_follows(size):
    counts, steady = run_with(lambda place: place + size * (place >= 200))
    assert counts == [[600, 600 + size]]
    assert steady[-1].edge.coverage.included > 300
    assert not any(result.edge.missing for result in steady)
