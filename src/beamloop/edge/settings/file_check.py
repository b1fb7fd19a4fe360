"""Reads a detector's files in a process of its own, before an edge node does.

All nodes read a steered file at once. One that crashed a library, or filled the memory, would end them all.
"""

import subprocess
import sys
from contextlib import suppress
from pathlib import Path

import msgspec

from beamloop.config.cluster import Cluster
from beamloop.errors import InputError

READ_WITHIN_S = 120.0


def try_reading(cluster: Cluster) -> None:
    """Blocks. Raises `InputError` unless the files could be read."""
    command, order = [sys.executable, "-P", "-m", __name__], msgspec.msgpack.encode(cluster)
    try:
        done = subprocess.run(command, input=order, capture_output=True, timeout=READ_WITHIN_S)
    except subprocess.TimeoutExpired:
        raise unreadable(cluster, f"it took over {READ_WITHIN_S:.0f} s") from None
    if done.stdout:
        raise InputError(done.stdout.decode(errors="replace"))
    if done.returncode:
        raise unreadable(cluster, f"the process that tried ended with status {done.returncode}")


def unreadable(cluster: Cluster, cause: str | Exception) -> InputError:
    detector = cluster.detector
    names = ", ".join(filter(None, (detector.geometry, detector.mask, detector.calibration)))
    cause = cause if isinstance(cause, str) else f"{type(cause).__name__}: {str(cause)[:200]}"
    return InputError(f"Cannot read {names} ({cause}). Check that no file is damaged.")


def _read(cluster: Cluster) -> None:
    from beamloop.science.calibration import read_calibration
    from beamloop.science.geometry import geometry_for
    from beamloop.science.reduction.masks import ValueLimits, geometry_mask, read_mask

    detector, geometry = cluster.detector, geometry_for(cluster)
    geometry_mask(geometry)
    ValueLimits(geometry)
    if detector.mask:
        read_mask(cluster.path(detector.mask), geometry.shape)
    if detector.calibration:
        shape = read_calibration(cluster.path(detector.calibration)).pedestal.shape[-2:]
        if shape != geometry.shape:
            raise InputError(
                f"The calibration {detector.calibration} has shape {shape}, but frames have {geometry.shape}."
            )


if __name__ == "__main__":
    with suppress(OSError):  # If memory runs out, the kernel ends this process first.
        Path("/proc/self/oom_score_adj").write_text("1000")
    wanted = msgspec.msgpack.decode(sys.stdin.buffer.read(), type=Cluster)
    try:
        _read(wanted)
    except Exception as error:
        print(error if isinstance(error, InputError) else unreadable(wanted, error), end="")
