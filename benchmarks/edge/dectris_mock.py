"""A Stream V2 detector for benchmarks: crystals on a solvent ring, in bslz4, at a steady rate."""

import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import zmq

from beamloop.science.cell import Cell
from beamloop.science.geometry import EV_ANGSTROM, tiled_geometry
from tests.adapters.stream2 import TICKS_HZ, date_of, detector_time, image
from tests.science import patterns
from tests.science.frames import add_spots, water

CELL = Cell.from_space_group((79.1, 79.1, 38.0, 90, 90, 90), "P43212")
PHOTON_EV = EV_ANGSTROM / patterns.WAVELENGTH_A
N_BLANKS = N_HITS = 32
# Values that CBOR writes in four and in eight bytes, to be replaced without encoding again.
_SOME_ID, _SOME_TIME_S = 0xABCDEF01, 123456


class MockDetector:
    """It draws each image from a pool, whose first `N_BLANKS` are blanks. `sent` has their places, by image id."""

    def __init__(self, side, dtype, hit_share):
        self.geometry = tiled_geometry((side, side), 102.4 / side, 100.0, PHOTON_EV)
        self.sent, self._hit_share, self._random = [], hit_share, np.random.default_rng()
        background = water(self.geometry)

        def expose(place, random):
            q = patterns.crystal(random, CELL, 100, cell_error=0)[0]
            spots = np.transpose(self.geometry.pixels(q, photon_ev=PHOTON_EV))
            spots = spots[np.isfinite(spots).all(1) & (place >= N_BLANKS)]
            return random.poisson(add_spots(background, spots, 300)).astype(dtype)

        with ThreadPoolExecutor(8) as threads:
            count = N_BLANKS + N_HITS
            self.frames = list(threads.map(expose, range(count), self._random.spawn(count)))
        self._began, date = time.monotonic(), date_of(detector_time())
        self.messages = [
            image(_SOME_ID, it, _SOME_TIME_S, encoding="bslz4", series_date=date) for it in self.frames
        ]
        self._id_at = self.messages[0].index(_SOME_ID.to_bytes(4))
        self._time_at = self.messages[0].index((_SOME_TIME_S * TICKS_HZ).to_bytes(8))
        self._buffers = [[] for _ in self.messages]  # Each with what tells when ZeroMQ has done with it.

    def draw(self, random):
        hit = random.random() < self._hit_share
        return int(N_BLANKS + random.integers(N_HITS) if hit else random.integers(N_BLANKS))

    def send(self, socket, rate_hz, seconds):
        """Returns the longest that an image had to wait in the detector."""
        began, longest_s = time.monotonic(), 0.0
        for number in range(round(rate_hz * seconds)):
            due = began + number / rate_hz
            if (early_s := due - time.monotonic()) > 0:
                time.sleep(early_s)
            place = self.draw(self._random)
            buffers = self._buffers[place]
            message = buffers.pop(0)[0] if buffers and buffers[0][1].done else bytearray(self.messages[place])
            message[self._id_at : self._id_at + 4] = len(self.sent).to_bytes(4)
            message[self._time_at : self._time_at + 8] = round((due - self._began) * TICKS_HZ).to_bytes(8)
            buffers.append(
                (message, socket.send(zmq.Frame(message, track=True, copy=False), copy=False, track=True))
            )
            self.sent.append(place)
            longest_s = max(longest_s, time.monotonic() - due)
        return longest_s
