"""Frames in other people's files: CBF, CXI, NXmx and slsReceiver's raw files."""

from collections.abc import Collection
from dataclasses import replace
from pathlib import Path

from beamloop.adapters.files.cbf import open_cbf
from beamloop.adapters.files.frame_file import Corrections, FrameFile
from beamloop.adapters.files.hdf5 import open_hdf5
from beamloop.adapters.files.sls_raw import open_sls_raw
from beamloop.errors import InputError
from beamloop.science.geometry import Geometry

__all__ = ["FrameFile", "open_frames"]


def open_frames(
    path: Path,
    geometry: Geometry | None,
    skip_absent: bool = False,
    corrections: Corrections = "all",
    ignored: Collection[str] = (),
) -> FrameFile:
    """Read a file's headers. `geometry` may say where in the file the frames and their headers are.

    With `skip_absent`, a master whose other files are not all there gives the frames that are. `ignored` names
    fields to do without. Raises `InputError` for any other that changes the pixels and cannot be applied.
    """
    if not path.is_file():
        raise InputError(f"There is no file {path}. Check the path.")
    suffixes = {suffix.lower() for suffix in path.suffixes}
    if ".cbf" in suffixes:
        return open_cbf(path, geometry, ignored)
    if suffixes & {".h5", ".hdf5", ".hdf", ".cxi", ".nxs", ".nx", ".nx5", ".nxmx"}:
        return replace(open_hdf5(path, geometry, skip_absent, corrections, ignored), is_hdf5=True)
    if path.suffix == ".json":
        return open_sls_raw(path, skip_absent)
    raise InputError(
        f"{path} is not a kind of file that holds frames. Give .cbf, .cxi, .h5 or .nxs files, "
        "or slsReceiver's NAME_master_0.json."
    )
