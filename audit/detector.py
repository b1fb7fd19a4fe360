"""Uneven lanes that drop, delay, repeat and contradict frames, and record what was offered and acknowledged."""

import asyncio
import math
import time

import numpy as np

from audit.earlier_lane import EarlierLane
from audit.instrument import positions
from audit.patterns import RIVAL_SLOT, SHAPE
from beamloop.model.records import FRAME_INFO

LANE_SHARES = (0.7, 0.25, 0.05)
BLOCK_FRAMES = 48
# Only tunes and long stays come to these values.
PEAK_UM, PEAK_WIDTH_UM = 800.0, 8.0
UPSETTING_VALVE, UPSET_S = 900.0, 2.5


def hit_chance(setting):
    """A negative `jet_um` gives a third of the hits. Far out, it has a peak."""
    if abs(off_um := setting["jet_um"] - PEAK_UM) < 100:
        return 0.02 + 0.4 * math.exp(-((off_um / PEAK_WIDTH_UM) ** 2) / 2)
    return 0.1 if setting["jet_um"] < 0 else 0.3


def chance_at(moves, at):
    """At one value of the valve, each move costs two thirds of the hits for a while."""
    setting = positions(moves, at)
    is_upset = setting["valve"] == UPSETTING_VALVE and any(0 <= at - it.ended < UPSET_S for it in moves)
    return hit_chance(setting) / (3 if is_upset else 1)


def true_change(before, after, factor=1):
    """Of the hit rate between two settings: `same`, `better` or `worse` by at least this factor, or else None."""
    ratio = round(hit_chance(after) / hit_chance(before), 9)
    return "same" if ratio == 1 else "better" if ratio >= factor else "worse" if ratio <= 1 / factor else None


class Detector:
    def __init__(self, rng, patterns, counter, motors, options):
        self._repeat, self._contradict, self._dispute = options.repeat, options.contradict, options.dispute
        self._rng, self._patterns, self._counter, self._motors = rng, patterns, counter, motors
        self._next_frame = {}
        self._tickets = {}
        self._ring, self._lent, self._free = options.ring, {}, []
        self._silent_until = self._dropping_until = 0.0
        self.lanes = []
        self.blocks = []
        self.delayed = 0

    def fall_silent(self, seconds):
        """The counter runs on, and the frames come late."""
        self._silent_until = time.monotonic() + seconds

    def drop_frames(self, seconds):
        """Only the counter tells of them."""
        self._dropping_until = time.monotonic() + seconds

    def on_saved(self, run, info):
        self._settle(run, info)["acked_t"] = time.monotonic()

    def on_lost(self, run, info, reason):
        self._settle(run, info)["lost"] = str(reason)

    def _settle(self, run, info):
        # Repeats of a frame differ in `slot`, so this names one offer.
        block = self._tickets[run, int(info["frame"][0]), int(info["slot"][0])]
        block["callbacks"] += 1
        if id(block) in self._lent:
            buffer = self._lent.pop(id(block))
            buffer[: len(info)] = self._patterns.pixels(0, 1, True)
            self._free.append(buffer)
        return block

    async def run(self):
        while True:
            await asyncio.sleep(self._rng.choice([0.004, 0.01, 0.03]))
            for arming in self._counter.armings:
                if arming.run is not None:
                    first, end = (
                        self._next_frame.get(arming.id, arming.first_frame),
                        arming.captured(time.monotonic()),
                    )
                    self._next_frame[arming.id] = end
                    for taken in arming.taken(first, end):
                        for start in range(0, len(taken), BLOCK_FRAMES):
                            self._deal(arming, list(taken[start : start + BLOCK_FRAMES]))

    def _deal(self, arming, frames):
        rng = self._rng
        for part in filter(None, [frames[::2], frames[1::2]] if rng.random() < 0.3 else [frames]):
            hits = [rng.random() < self._motors.effect(chance_at, arming.time_of(frame)) for frame in part]
            fate = rng.random()
            if fate < 0.01 or time.monotonic() < self._dropping_until:
                continue
            delay_s = rng.choice([0.3, 2.0, 9.0]) if fate < 0.03 else 0.0
            self._later(delay_s, arming, part, hits, 0)
            if fate > 1 - self._repeat:
                self._later(rng.choice([0.0, 1.0, 8.0]), arming, part, hits, 1)
            elif fate > 1 - self._repeat - self._contradict:
                self._later(rng.choice([0.0, 1.0, 8.0]), arming, part[:1], [not hits[0]], 1)
            elif fate > 1 - self._repeat - self._contradict - self._dispute:
                self._later(rng.choice([0.0, 1.0, 8.0]), arming, part[:1], [rng.random() < 0.5], RIVAL_SLOT)

    def _later(self, delay_s, *offer):
        delay_s = max(delay_s, self._silent_until - time.monotonic())
        self.delayed += 1
        asyncio.get_running_loop().call_later(delay_s, self._offer, *offer)

    def _offer(self, arming, frames, hits, repeat):
        self.delayed -= 1
        run = arming.run
        info = np.zeros(len(frames), FRAME_INFO)
        info["frame"], info["time_s"] = frames, arming.time_of(np.array(frames)) - arming.began
        info["monitor"], info["photon_ev"], info["slot"] = 1.0, np.nan, repeat
        info["time_s"] += 0.0003 * (repeat == RIVAL_SLOT)
        block = {"run": run, "frames": frames, "hits": hits, "offered_t": time.monotonic(), "callbacks": 0}
        block["rival"] = repeat == RIVAL_SLOT
        self.blocks.append(block)
        self._tickets[run, frames[0], repeat] = block
        lane = self._rng.choices(self.lanes, LANE_SHARES)[0]
        if isinstance(lane, EarlierLane):
            lane.offer_patterns(run, info, hits)
            return

        def pixels():
            return [self._patterns.pixels(run, *each) for each in zip(frames, hits, strict=True)]

        if not self._ring:
            lane.offer(run, info, pixels)
            return
        buffer = self._free.pop() if self._free else np.empty((BLOCK_FRAMES, *SHAPE), np.uint16)
        buffer[: len(frames)], self._lent[id(block)] = pixels(), buffer
        lane.offer(run, info, buffer[: len(frames)] if frames[0] % 2 else list(buffer[: len(frames)]))
