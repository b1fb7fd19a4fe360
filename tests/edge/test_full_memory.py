"""A lane whose memory is full of records, while the sender's ring still has the newest pixels."""

import weakref
from dataclasses import replace
from functools import partial

import numpy as np
import pytest

from beamloop.edge.sending import reducing
from tests.edge import overload
from tests.edge.overload import RATE_HZ, Overload

HIT_BYTES, LANE_BYTES, WINDOW_S = 100_000, 20_000_000, 5


class FromARing(Overload):
    def _pixels(self):
        pixels = super()._pixels()
        return lambda: pixels

    def _reducer(self, reducer, disk=None):
        reduce = super()._reducer(reducer, disk).reduce

        def noted(run, pixels, info):
            self.reads.append(
                (info["frame"][0], self.world.now() - self._began - info["frame"][-1] / RATE_HZ)
            )
            return reduce(run, pixels, info)

        self.reads, reducer.reduce = [], noted  # Each block's first frame, and its age when it was reduced.
        return reducer


def surge(monkeypatch, times, surge_s, beam_s, **lane_options):
    monkeypatch.setattr(overload, "HIT_BYTES", HIT_BYTES)
    speed = lambda t: 1 / times if t < surge_s else 3  # noqa: E731
    return FromARing("disks", speed, beam_s, block_frames=8, max_bytes=LANE_BYTES, **lane_options)


def test_a_surge_that_overflows_the_lane_but_not_the_ring_loses_nothing(monkeypatch):
    run = surge(monkeypatch, 7, 3, 6)
    assert run.stored().all() and not run.lost.any()
    assert (run.ages_s() < 1).all()


@pytest.mark.parametrize("times", [3, 7])
def test_a_longer_surge_keeps_what_is_still_in_the_ring_and_counts_everything(monkeypatch, times):
    run = surge(monkeypatch, times, 8, 8)
    assert run.stored()[5 * RATE_HZ :].all()
    assert np.isfinite(run.counted_s).all() and (run.ages_s() < 1).all()
    assert (run.lost != np.isfinite(run.saved_s)).all()
    blocks, ages_s = np.array(run.reads).T
    assert np.unique(blocks, return_counts=True)[1].max() == 2 and ages_s.max() < WINDOW_S + 0.05


def test_pixels_are_not_read_again_once_the_sender_was_told_that_they_are_free(monkeypatch):
    run = surge(monkeypatch, 7, 3, 3, on_reduced=lambda run, info: None)
    assert run.lost.any() and len(run.reads) == len(dict(run.reads))


class FromAShortRing(FromARing):
    """Its buffers are used again after a second."""

    def _pixels(self):
        return None

    def _at_first_frame(self):
        self.functions, self.most_functions = weakref.WeakSet(), 0
        self.read_too_late = np.zeros(len(self.frames), bool)
        for lane in self.lanes:
            lane.offer = partial(self._offer, lane.offer)

    def _offer(self, offer, run, info, _):
        self.functions.add(function := partial(self._read, info["frame"], self.world.now()))
        self.most_functions = max(self.most_functions, len(self.functions))
        offer(run, info, function)

    def _read(self, frames, offered_at):
        self.read_too_late[frames] = late = self.world.now() > offered_at + 1
        return np.full((len(frames), 16, 16), late, np.uint16)


def from_a_short_ring(monkeypatch, max_bytes, beam_s=3, **lane_options):
    monkeypatch.setattr(overload, "HIT_BYTES", HIT_BYTES)
    return FromAShortRing(
        "disks", lambda t: 1 / 7 if t < 3 else 3, beam_s, block_frames=8, max_bytes=max_bytes, **lane_options
    )


def test_pixels_that_differ_at_the_second_reading_are_not_saved(monkeypatch):
    run = from_a_short_ring(monkeypatch, LANE_BYTES)
    assert run.read_too_late.any() and not run.stored()[run.read_too_late].any()
    assert run.lost[run.read_too_late].all()


def test_rows_are_saved_though_the_second_reading_fails(monkeypatch):
    read = FromAShortRing._read

    def checked(self, frames, offered_at):
        if (pixels := read(self, frames, offered_at)).any():
            raise LookupError("overwritten")
        return pixels

    monkeypatch.setattr(FromAShortRing, "_read", checked)
    run = from_a_short_ring(monkeypatch, LANE_BYTES, beam_s=7, rows_after_s=5)
    assert run.read_too_late.any() and np.isfinite(run.counted_s).all()


def test_a_lane_with_memory_to_spare_holds_no_function_that_may_own_its_pixels(monkeypatch):
    run = from_a_short_ring(monkeypatch, 10 * LANE_BYTES)
    assert run.most_functions < 50 and not run.lost.any()


def test_a_full_lane_holds_no_function_that_owns_much_memory(monkeypatch):
    def offer_with_ballast(self, offer, run, info, _):
        self.functions.add(function := lambda own=bytes(1 << 16): np.zeros((len(info), 16, 16), np.uint16))
        self.most_functions = max(self.most_functions, len(self.functions))
        offer(run, info, function)

    monkeypatch.setattr(FromAShortRing, "_offer", offer_with_ballast)
    assert from_a_short_ring(monkeypatch, LANE_BYTES).most_functions < 50


def test_a_second_reading_that_differs_in_one_pixel_is_not_saved(monkeypatch):
    read = FromAShortRing._read

    def with_one_pixel_overwritten(self, frames, offered_at):
        pixels = read(self, frames, offered_at)
        pixels.reshape(-1)[:-1] = 0
        return pixels

    monkeypatch.setattr(FromAShortRing, "_read", with_one_pixel_overwritten)
    run = from_a_short_ring(monkeypatch, LANE_BYTES)
    assert run.read_too_late.any() and not run.stored()[run.read_too_late].any()
    assert run.lost[run.read_too_late].all()


def test_the_same_pixels_are_saved_though_their_second_record_differs(monkeypatch):
    """It may keep other near misses than the first."""
    pack_records, tickets = reducing.pack_records, set()

    def other_pixels_the_second_time(ticket, digest, pieces):
        if (first := int(pieces[0].rows["frame"][0])) in tickets:
            pieces = [replace(it, bulk=b"x" * len(it.bulk)) for it in pieces]
            changed.extend(frame for it in pieces if it.bulk for frame in it.rows["frame"])
        tickets.add(first)
        return pack_records(ticket, digest, pieces)

    changed = []
    monkeypatch.setattr(reducing, "pack_records", other_pixels_the_second_time)
    run = surge(monkeypatch, 7, 3, 6)
    assert changed and not run.lost.any()


def test_a_change_to_any_pixel_of_a_buffer_is_noticed():
    pixels = np.random.default_rng(0).integers(0, 1000, (1, 256, 256), np.uint16)
    before = reducing.fingerprint(pixels)
    pixels[0, 200, :100] = 0
    assert reducing.fingerprint(pixels) != before
