"""A first cluster file, from the names of the machines."""

import filecmp
import itertools
import shutil
from collections import defaultdict
from collections.abc import Mapping, Sequence
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path

import msgspec

from beamloop.config.api import DEFAULT_PORT
from beamloop.config.cluster import Cluster, Node, Role
from beamloop.config.file import read_cluster
from beamloop.deploy.layout import WORKERS_PER_BROKER
from beamloop.errors import InputError

LOOPBACK = "127.0.0.1"
FIRST_PORT = 7400

_HEAD = """\
# This file describes the whole cluster. Each machine needs a copy, and runs `beamloop up` on it.
# Paths are relative to this file. `beamloop reference cluster-file` lists every key.
credentials = "credentials"
data = "data"

[detector]
geometry = {geometry}
rate_hz = {rate_hz}
{detector}

[indexing]
{cell}

[instrument]
counter = {counter}    # Where the detector's gateway or sender answers for the frame counter.
{standby}# motors = "HOST:PORT"    # Where it answers for the knobs. `gateway --source` needs a second port.
# counter_lag_s = 0.25    # How old its count may be, one exposure included. Each verdict waits this long.
# readback_lag_s = 0.1    # How old the positions may be that `motors` reports.

# A knob that a scientist may steer. docs/how-to/instrument.md has the choices.
# [instrument.knobs.distance_mm]
# limits = [80.0, 300.0]
# kind = "detector"       # This kind and "timing" cannot touch the jet, so their verdicts do not wait.

# [instrument.knobs.jet_um]
# limits = [-200.0, 200.0]
# kind = "jet"            # Verdicts wait for an upset to pass. `beamloop commission jet_um` measures how long.
# lag_s = 0               # From the end of a move until the beam sees it. Most knobs need this, even if it is 0.
# alignment = true        # Frames from all its positions form one data set. Knobs with other names need this.

[store]
kind = {store}
"""
_EXAMPLES = {
    "calibration": '"calibration.npz"    # Without it, pixels are photon counts.',
    "mask": '"mask.npy"',
}
_CALIBRATION = (
    "a calibration, since this geometry's pixels are not photon counts. Make one with `beamloop calibrate`, and "
    "name it under [detector]. `up` will not start without it."
)
_WITHOUT_A_CELL = "Without it, the cell is sought in the first hits, and offered."
_ONE_ARCHIVE = """
# Both archive nodes are on {}. Link DATA/archive1 to a second disk there, or move it to another machine.
# While they share a disk, the edge nodes keep all their pixels, and fill up.
"""
_STANDBY = 'standby_counters = ["{}"]    # A second DECTRIS gateway. Delete this line for another detector.\n'


@dataclass(frozen=True)
class Machines:
    """Host names or addresses. A site that names none has its nodes on loopback."""

    edge: Sequence[str] = ()
    control: Sequence[str] = ()
    centre: Sequence[str] = ()
    worker: Sequence[str] = ()


def starter_file(
    machines: Machines,
    geometry: str,
    cell: str,
    rate_hz: float,
    slots: int,
    first_port: int,
    detector: Mapping[str, float | str | None] | None = None,
) -> str:
    """`detector` has further keys of that table. Those that are None are left out."""
    edges = machines.edge or [LOOPBACK]
    controls = machines.control or edges[: 3 if len(edges) >= 3 else 1]
    centres = machines.centre or controls
    brokers = max(min(2, len(centres)), -(-len(machines.worker) // WORKERS_PER_BROKER))
    archives = machines.centre or (
        controls if len(controls) > 1 else list(dict.fromkeys([*controls, *edges]))[:2]
    )
    stores = 3 if len(controls) >= 3 else 1
    places: dict[Role, tuple[Sequence[str], int]] = {
        "store": (controls, stores),
        "agent": (controls, len(controls)),
        "ledger": (controls, len(controls)),
        "api": (controls, len(controls)),
        "edge": (edges, max(2, len(edges))),
        "broker": (centres, brokers),
        "archive": (archives, max(2, len(archives))),
    }
    ports: defaultdict[str, itertools.count[int]] = defaultdict(lambda: itertools.count(first_port + 2, 2))
    api_port = DEFAULT_PORT if first_port == FIRST_PORT else first_port - 2
    nodes = [
        Node(f"{role}{number}", role, f"{host}:{api_port if role == 'api' else next(ports[host])}")
        for role, (hosts, count) in places.items()
        for number, host in zip(range(count), itertools.cycle(hosts))
    ]
    nodes += [
        Node(f"worker{number}", "worker", machine=host, slots=slots)
        for number, host in enumerate(machines.worker or centres)
    ]
    values = {
        "geometry": geometry,
        "rate_hz": rate_hz,
        "cell": cell or "sample.cell",
        "counter": f"{edges[0]}:{first_port}",
        "store": "etcd" if stores == 3 else "sqlite",
    }
    # JSON writes strings and numbers as TOML does.
    texts = {key: msgspec.json.encode(value).decode() for key, value in values.items()}
    texts["cell"] = f"cell = {texts['cell']}" if cell else f"# cell = {texts['cell']}    # {_WITHOUT_A_CELL}"
    standby = "".join(_STANDBY.format(f"{host}:{first_port}") for host in edges[1:2])
    given = {key: value for key, value in (detector or {}).items() if value is not None}
    examples = [f"# {key} = {example}" for key, example in _EXAMPLES.items() if key not in given]
    more = msgspec.toml.encode(given).decode() + "\n".join(examples)
    head = _HEAD.format(**texts, standby=standby, detector=more.rstrip())
    if len(archives) == 1 and {*edges} != {*archives}:
        head += _ONE_ARCHIVE.format(archives[0])
    return "\n".join([head, *(f"[[node]]\n{msgspec.toml.encode(node).decode()}" for node in nodes)])


def write_checked(cluster_file: Path, text: str, inputs: Mapping[str, Path]) -> list[str]:
    """Writes the file, and copies the inputs beside it under these names.

    If the nodes would refuse them, nothing is left behind. Returns what is still needed. A calibration often is,
    since its dark frames are taken later.
    """
    folder = cluster_file.parent
    with ExitStack() as undoing:
        for file in cluster_file, *(folder / name for name in inputs):
            for missing in [it for it in reversed(file.parents) if not it.exists()]:
                missing.mkdir()
                undoing.callback(missing.rmdir)
        for name, source in inputs.items():
            if not (copy := folder / name).exists():
                undoing.callback(copy.unlink, missing_ok=True)
                shutil.copyfile(source, copy)
            elif not filecmp.cmp(source, copy, shallow=False):
                raise InputError(f"{copy} exists, and differs from {source}. Rename one of them.")
        undoing.callback(cluster_file.unlink, missing_ok=True)
        cluster_file.write_text(text, "utf-8")
        needed = _check(read_cluster(cluster_file))
        undoing.pop_all()
    return needed


def _check(cluster: Cluster) -> list[str]:
    """As the edge nodes and the agents do when they start, without compiling any kernel."""
    from beamloop.control.readable import given_cell
    from beamloop.edge.settings.file_check import try_reading
    from beamloop.edge.settings.setups import require_storable
    from beamloop.science.cell import read_cell
    from beamloop.science.geometry import geometry_for
    from beamloop.science.reducer import require_fit_for_live_frames

    if cluster.indexing.cell:
        given_cell(read_cell(cluster.path(cluster.indexing.cell)).text())
    if not (path := cluster.path(cluster.detector.geometry)).exists():
        return [str(path)]
    try:
        try_reading(cluster)
        require_storable(geometry := geometry_for(cluster))
        require_fit_for_live_frames(
            geometry, msgspec.structs.replace(cluster.detector, calibration="to come")
        )
    except InputError as error:
        options = "--distance-mm, --photon-ev, --calibration and --mask"
        raise InputError(f"{error} `beamloop init` takes {options}. It has written nothing.") from None
    return [] if cluster.detector.calibration or geometry.counts_photons else [_CALIBRATION]
