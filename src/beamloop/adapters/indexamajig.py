"""CrystFEL's `indexamajig` as an indexer plug-in. One program runs for as long as the cell stays the same.

It asks for each hit over ZeroMQ, and writes its stream into a pipe. Work carries scattering vectors and no geometry, so
they are projected on a flat virtual detector, at the wavelength of the sphere that they lie on.
"""

import os
import queue
import shutil
import signal
import subprocess
import tempfile
import threading
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any

import msgspec
import numpy as np

from beamloop.errors import BeamloopError, InputError, require
from beamloop.refine.plugin import FindBases
from beamloop.science.cell import Cell, Matrix
from beamloop.science.formats.crystfel_stream import Chunk, StreamReader

# CrystFEL allocates every pixel of every frame, so they are few and large. Positions keep their fractions.
_HALF_WIDTH, _DISTANCE_PIXELS = 200, 100
_GEOMETRY = f"""clen = 0.1 m
res = {_DISTANCE_PIXELS * 10}
wavelength = wavelength_a A
adu_per_photon = 1
peak_list = peaks
p0/min_fs = 0
p0/max_fs = {2 * _HALF_WIDTH - 1}
p0/min_ss = 0
p0/max_ss = {2 * _HALF_WIDTH - 1}
p0/corner_x = -{_HALF_WIDTH}
p0/corner_y = -{_HALF_WIDTH}
p0/fs = x
p0/ss = y
"""
_OPTIONS = (
    *("-j", "1", "--geometry=virtual.geom", "--pdb=sample.cell", "--temp-dir=."),
    *("--zmq-request=next", "--data-format=msgpack", "--peaks=msgpack", "--no-half-pixel-shift"),
    *(
        "--no-revalidate",
        "--no-image-data",
        "--no-mask-data",
        "--cell-parameters-only",
        "--no-refls-in-stream",
    ),
    "--indexing=xgandalf",
)
_POLL_MS = 100
_CHUNK_WAIT_S = 5.0


@contextmanager
def indexamajig(cell: Cell, options: Sequence[str]) -> Iterator[FindBases]:
    """`options` are added to its command line, such as `--indexing=asdf`, `--multi` or `--xgandalf-fast-execution`."""
    zmq = require("zmq", "dectris")
    if (program := shutil.which("indexamajig")) is None:
        raise InputError(
            "indexamajig is not on the PATH. Install CrystFEL with ZeroMQ and MessagePack support."
        )
    with tempfile.TemporaryDirectory(prefix="beamloop-") as folder, zmq.Context() as context:
        Path(folder, "virtual.geom").write_text(_GEOMETRY)
        Path(folder, "sample.cell").write_text(cell.text())
        reading, writing = os.pipe()
        with context.socket(zmq.REP) as socket:
            socket.linger = 0
            socket.bind(address := f"ipc://{folder}/hits")
            command = [program, *_OPTIONS, f"--zmq-input={address}", f"--output=/dev/fd/{writing}", *options]
            with subprocess.Popen(command, cwd=folder, pass_fds=[writing]) as process:
                os.close(writing)
                try:
                    yield _Conversation(process, socket, reading).find_bases
                finally:
                    # Its orderly way to end, which removes its shared memory. An empty reply wakes its worker.
                    process.send_signal(signal.SIGUSR1)
                    with suppress(zmq.ZMQError):
                        socket.send(b"", zmq.NOBLOCK)


class _Conversation:
    def __init__(self, process: subprocess.Popen[bytes], socket: Any, stream: int) -> None:
        self._process = process
        self._socket = socket
        self._chunks: queue.Queue[Chunk] = queue.Queue(1)  # One hit is in hand at a time.
        threading.Thread(target=self._read, args=[stream], daemon=True).start()
        self._await_request()

    def find_bases(self, q: Matrix) -> list[Matrix]:
        q = q[np.isfinite(q).all(axis=1) & (q[:, 2] < 0)]
        if not len(q):
            return []
        wavelength_a = float(-2 * q[:, 2].sum() / (q**2).sum())
        rays = q * wavelength_a + (0, 0, 1)
        rays = rays[abs(rays[:, :2]).max(axis=1) * _DISTANCE_PIXELS < rays[:, 2] * _HALF_WIDTH]
        fs, ss = (rays[:, :2] / rays[:, 2:] * _DISTANCE_PIXELS + _HALF_WIDTH).T.tolist()
        peaks = {"fs": fs, "ss": ss, "intensity": [1.0] * len(fs)}
        self._socket.send(msgspec.msgpack.encode({"wavelength_a": wavelength_a, "peaks": peaks}))
        self._await_request()
        try:
            return [crystal.basis for crystal in self._chunks.get(timeout=_CHUNK_WAIT_S).crystals]
        except queue.Empty:
            raise BeamloopError(
                "indexamajig asked for the next hit without answering: its worker died."
            ) from None

    def _await_request(self) -> None:
        while not self._socket.poll(_POLL_MS):
            if (status := self._process.poll()) is not None:
                raise BeamloopError(
                    f"indexamajig ended with status {status}. Its messages are in this worker's log."
                )
        self._socket.recv()

    def _read(self, stream: int) -> None:
        with open(stream, errors="replace") as file, suppress(InputError):
            for chunk in StreamReader(file, "the output of indexamajig"):
                self._chunks.put(chunk)
