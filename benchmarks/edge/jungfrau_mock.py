"""slsReceiver's streams for benchmarks, at a small share of the gateway's cost.

Each port has a process that speaks ZeroMQ's protocol itself, and lends its pixels to the kernel with `sendfile`. As in
slsReceiver, the detector never waits: a port that falls 1,000 frames behind drops frames.
"""

import os
import select
import socket
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import numpy as np

from beamloop.model.addresses import split_address
from beamloop.science.calibration import Jungfrau
from beamloop.science.cell import Cell
from beamloop.science.geometry import Geometry, Panel
from beamloop.sim.physics.camera import Camera
from beamloop.sim.physics.truth import Truth
from beamloop.sim.scenario import parse_scenario
from tests.adapters.sls import END, Detector

N_BLANKS = N_HITS = 32
HIGH_WATER_MARK = 1000
_LEAST_WAIT_S = 0.002  # Waking up for each frame would cost more than sending it.
_GREETING = b"\xff" + bytes(8) + b"\x7f\x03\x00" + b"NULL".ljust(52, b"\0")
_READY = b"\x04\x19\x05READY\x0bSocket-Type\0\0\0\x03PUB"
_SOME_NUMBER, _SOME_INDEX, _SOME_TICKS = 111111111, 222222222, 333333333


def detector_of(n_modules, interfaces):
    across = round((n_modules / 2) ** 0.5)
    return Detector(across, n_modules // across * interfaces, 512 // interfaces)


def simulate(folder, detector):
    """Writes the detector's files. Returns the photons and words of `N_BLANKS` blanks and then `N_HITS` crystals."""
    down = detector.down * detector.rows // 512
    corners = [(548 * row, 1032 * column) for column in range(detector.across) for row in range(down)]
    face = 548 * down - 36, 1032 * detector.across - 8  # With gaps between the modules.
    scenario = parse_scenario(f"""
        detector = {{ shape = {list(face)}, pixel_mm = 0.075, modules = [1, 1] }}
        instrument.distance_mm = {60 * detector.across}
        sample = {{ hit_prob = 0.5, index_ok = [1, 1], all_reflections = true, d_min_a = 1.8 }}
        duration_s = 1000
    """)
    camera, random = Camera(Truth(scenario), 1 << 28), np.random.default_rng()
    shots, photon_ev = camera.truth.frames(0, 500), camera.sensor.photon_ev
    shots = np.concatenate([shots[shots["crystals"] == 0][:N_BLANKS], shots[shots["crystals"] == 1][:N_HITS]])
    faces = (camera.photons(shots[at : at + 1])[0].clip(0, 8000).astype(np.int16) for at in range(len(shots)))
    photons = [np.concatenate([face[y : y + 512, x : x + 1024] for y, x in corners]) for face in faces]
    pedestal = np.array([2500, 14000, 15000])[:, None, None] + random.normal(0, 150, (3, *detector.shape))
    gain = np.array([40, -1.5, -0.11])[:, None, None] * random.normal(1, 0.02, pedestal.shape)
    calibration = Jungfrau(pedestal, gain, photon_ev)
    calibration.save(folder / "a.npz")

    def digitised(counts, random):
        stage = (counts > 20).astype(np.uint8) + (counts > 600)
        adu = (
            stage.choose(calibration.pedestal) + stage.choose(calibration.gain) * (photon_ev / 1000) * counts
        )
        adu += 10 * random.standard_normal(counts.shape, np.float32) * (stage == 0)
        return np.rint(adu).astype(np.uint16) | np.array([0, 0x4000, 0xC000], np.uint16)[stage]

    axes = (1.0, 0.0, 0.0), (0.0, 1.0, 0.0)
    panels = tuple(
        Panel(
            f"m{n}",
            range(512 * n, 512 * n + 512),
            range(1024),
            (x - face[1] / 2, y - face[0] / 2),
            *axes,
            1e6 / 75,
        )
        for n, (y, x) in enumerate(corners)
    )
    (folder / "a.geom").write_text(Geometry(panels, scenario.instrument.distance_mm, photon_ev).text())
    (folder / "a.cell").write_text(
        Cell.from_space_group(scenario.sample.cell, scenario.sample.space_group).text()
    )
    with ThreadPoolExecutor(8) as threads:
        return photons, list(threads.map(digitised, photons, random.spawn(len(photons))))


class _Publisher:
    """For one subscriber at a time. What is sent while there is none is lost."""

    def __init__(self, address):
        self._server, self.link = socket.create_server(split_address(address)), None
        # Linux's usual choice. BBR paces its segments by timers, and nearly stops for 0.2 s every 10 s.
        self._server.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"cubic")
        self._server.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)

    def wait(self, until, *others):
        """Meanwhile it takes a subscriber, and answers each PING. Returns whether one of `others` can be read."""
        while True:
            own = self.link or self._server
            if own not in (
                ready := select.select([own, *others], [], [], max(until - time.monotonic(), 0))[0]
            ):
                return bool(ready)
            if own is self._server:
                self.link = self._server.accept()[0]
                self.send(_GREETING + _READY)
                self._read(len(_GREETING) + len(_READY) + 3)  # Its greeting and its subscription.
            elif self._read(9):
                self.send(b"\x04\x05\x04PONG")

    def send(self, text, pool=None, start=0, size=0):
        """`size` bytes of the file `pool` follow the text."""
        try:
            if self.link:
                self.link.sendall(text, socket.MSG_MORE * bool(size))
                end = start + size
                while start < end:
                    start += os.sendfile(self.link.fileno(), pool, start, end - start)
        except ConnectionError:
            self.link = None

    def _read(self, size):
        with suppress(ConnectionError):
            if self.link and self.link.recv(size, socket.MSG_WAITALL):
                return True
        self.link = None
        return False


def be_port(detector, port, address, words, orders, turns):
    """Each order is an acquisition: its first number, when it begins, its rate, and its frames' places in `words`.

    It sends the frames that the slice `turns` selects. It answers how far it fell behind, and how many it dropped.
    """
    # A file's cache has large pages, unlike shared memory. That halves the kernel's work on both sides.
    pool, size = os.open(tempfile.gettempdir(), os.O_TMPFILE | os.O_RDWR), 2048 * detector.rows
    os.write(pool, np.array([frame[detector.rows * port :][: detector.rows] for frame in words]))
    form = detector.header(port, _SOME_NUMBER, _SOME_INDEX, _SOME_TICKS / 1e7)
    for example, name in (_SOME_NUMBER, b"number"), (_SOME_INDEX, b"index"), (_SOME_TICKS, b"ticks"):
        form = form.replace(b"%d" % example, b"%%(%s)d" % name)
    publisher = _Publisher(address)
    while not publisher.link:
        publisher.wait(time.monotonic() + 0.1)
    orders.send(None)
    while True:
        if not publisher.wait(time.monotonic() + 1, orders):
            continue
        first, began, rate_hz, places = orders.recv()
        most_behind_s, n_dropped = 0.0, 0
        for shot, place in zip(range(len(places))[turns], places[turns].tolist(), strict=True):
            if (behind_s := time.monotonic() - began - shot / rate_hz) < 0:
                publisher.wait(max(began + shot / rate_hz, time.monotonic() + _LEAST_WAIT_S))
            elif behind_s > HIGH_WATER_MARK * turns.step / rate_hz and shot < len(places) - turns.step:
                n_dropped += 1
                continue
            most_behind_s = max(most_behind_s, behind_s)
            header = form % {
                b"number": first + shot,
                b"index": shot - turns.start,
                b"ticks": round(1e7 * shot / rate_hz),
            }
            text = b"\x03" + len(header).to_bytes(8) + header + b"\x02" + size.to_bytes(8)
            publisher.send(text, pool, place * size, size)
        publisher.send(b"\x02" + len(END).to_bytes(8) + END)
        orders.send((most_behind_s, n_dropped))
