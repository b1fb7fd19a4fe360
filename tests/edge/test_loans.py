"""Lent pixels are never hashed, and come back exactly once, however their block ends."""

import asyncio
from functools import partial

import numpy as np
import pytest

from beamloop.edge import reduce_block
from beamloop.edge.loans import FrameRing, Loan
from beamloop.errors import InputError
from tests.edge.overload import Overload
from tests.edge.test_reducing_lanes import EDGES, Detector, spotted


@pytest.fixture
def detector(tmp_path, monkeypatch):
    return Detector(tmp_path, monkeypatch)


def play(detector, story, **options):
    async def whole():
        detector.hutch.start()
        await asyncio.sleep(2)
        await detector.start(**options)
        await story()

    detector.hutch.world.run(whole())


@pytest.mark.parametrize("threads", [0, 1])
def test_a_ring_is_used_again_and_again_without_a_hash_or_a_wrong_record(detector, monkeypatch, threads):
    ring = FrameRing(2, (128, 128), np.uint16)
    monkeypatch.setattr(reduce_block, "checksum_of", None)

    async def story():
        for number in range(12):
            while not (loan := ring.lend()):
                await asyncio.sleep(0.001)
            loan.pixels[0][:] = spotted(200 * (number % 3 == 0))[0]
            detector.offer(loan)
        await detector.lane.flush()

    play(detector, story, threads=threads)
    assert sorted(detector.saved) == list(range(12)) and ring.free_slots == 2
    assert [row["n_peaks"] for _, row in sorted(detector.rows().items())] == [16, 0, 0] * 4


def test_a_full_ring_lends_nothing_until_a_loan_has_ended():
    ring = FrameRing(3, (2, 2), np.uint8)
    first = ring.lend(2)
    assert ring.lend(2) is None and ring.free_slots == 1
    first.end()
    first.end()
    assert len({frame.ctypes.data for frame in ring.lend(3).pixels}) == 3 and ring.lend() is None
    with pytest.raises(InputError, match="1 to 3 frames"):
        ring.lend(4)


@pytest.mark.parametrize("threads", [0, 1])
@pytest.mark.parametrize("pixels", [spotted(), spotted], ids=["array", "function"])
def test_a_loan_that_is_not_intact_is_lost_and_nothing_of_it_is_stored(detector, threads, pixels):
    returned = []

    async def story():
        detector.offer(Loan(pixels, lambda: returned.append(0), lambda: False))
        detector.offer(Loan(pixels, lambda: returned.append(1), lambda: True))
        await detector.lane.flush()

    play(detector, story, threads=threads)
    assert "were changed" in detector.lost[0] and list(detector.rows()) == detector.saved == [1]
    assert sorted(returned) == [0, 1]


@pytest.mark.parametrize("threads", [0, 1])
def test_a_loan_comes_back_when_it_is_reduced_or_lost_while_no_node_answers(detector, threads):
    returned = []

    async def story():
        for name in EDGES:
            detector.hutch.world.kill(name)
        detector.offer(Loan(spotted(), lambda: returned.append(0)))
        await asyncio.sleep(1)
        assert len(returned) == threads
        await detector.lane.flush()

    play(detector, story, threads=threads)
    assert returned == [0] and list(detector.lost) == [0]


def test_a_loan_that_is_refused_comes_back_and_none_is_taken_twice(detector):
    returned = []

    async def story():
        with pytest.raises(InputError, match="one for each row"):
            detector.offer(Loan(spotted().repeat(2, axis=0), lambda: returned.append("refused")))
        detector.offer(loan := Loan(spotted(), lambda: returned.append("taken")))
        with pytest.raises(InputError, match="offered before"):
            detector.offer(loan)
        assert returned == ["refused"]
        await detector.lane.flush()

    play(detector, story)
    assert returned == ["refused", "taken"]


class FromRings(Overload):
    """Each lane's ring holds a third of a second."""

    def _at_first_frame(self):
        for lane in self.lanes:
            lane.offer = partial(self._offer, lane.offer, lane.ring(480, (16, 16), np.uint16))

    def _offer(self, offer, ring, run, info, _):
        if loan := ring.lend(len(info)):
            offer(run, info, loan)


def test_a_full_ring_gives_up_the_least_useful_frames_so_that_results_stay_fresh():
    run = FromRings("lanes", lambda t: 1 / 4 if t < 4 else 2, 4, block_frames=8)
    assert (run.ages_s() < 1).mean() >= 0.99
    assert run.saved_share(1, 4) * 4 > 0.9
    assert not (run.reduced & run.lost).any()


@pytest.mark.parametrize("threads", [0, 1])
@pytest.mark.parametrize("takes_s", [2, 15], ids=["beyond the window", "given up as hung"])
def test_a_loan_does_not_return_while_a_thread_reads_it(detector, monkeypatch, threads, takes_s):
    events = []

    async def slowly(function, *arguments):
        await asyncio.sleep(takes_s)
        events.append("read")
        return function(*arguments)

    async def story():
        monkeypatch.setattr(detector.host, "compute", slowly)
        detector.offer(Loan(spotted, lambda: events.append("returned")))
        await asyncio.sleep(20)

    play(detector, story, threads=threads, window_s=1.0)
    assert events.index("returned") == len(events) - 1 > 0 and list(detector.lost) == [0]
