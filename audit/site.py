"""The cluster under audit as its users know it: a folder from `beamloop init`, with the audit's instrument."""

import ssl
import subprocess
import sys
import tomllib

import aiohttp
import numpy as np
import tomli_w

from audit.patterns import CELL, CORNER, GEOMETRY, SHAPE, geometry_text

BEAMLOOP = [sys.executable, "-m", "beamloop"]
READBACK_LAG_S = COUNTER_LAG_S = 0.05
# The jet has no lag. The valve, and the knob that a person sets, have `--lag-s`.
MOTORS, MANUAL = ["jet_um", "valve"], "nozzle"
LIMIT = 1000
WINDOW_S = 5
MASK = "corner.npy"
# None of these values changes whether one of the audit's frames is a hit.
REDUCTION_KNOBS = {"mask": [MASK, MASK, "none"], "min_peaks": [10, 14, 16]}
GEOMETRIES = ["detector.geom", "turned.geom"]


def write_site(folder, settings, instrument, options):
    """Writes the cluster file: the store and nodes of `settings`, with the audit's detector and knobs."""
    mask = np.zeros(SHAPE, bool)
    mask[CORNER] = True
    np.save(folder / MASK, mask)
    (folder / "detector.geom").write_text(GEOMETRY)
    (folder / "turned.geom").write_text(geometry_text("turned.geom"))
    (folder / "sample.cell").write_text(CELL)
    for node in settings["node"]:
        node |= {"edge": {"disk_gib": options.edge_gib}, "worker": {"slots": 2}}.get(node["role"], {})
    ours = {
        "detector": {"geometry": "detector.geom", "rate_hz": options.rate_hz, "resend_window_s": WINDOW_S},
        "indexing": {"cell": "sample.cell"}
        | ({"indexer": "audit.indexer:fragile", "timeout_s": 2} if options.poison else {}),
        "instrument": {
            "counter": instrument,
            "motors": instrument,
            "readback_lag_s": READBACK_LAG_S,
            "counter_lag_s": COUNTER_LAG_S,
            "knobs": {
                "jet_um": {"limits": [-LIMIT, LIMIT], "lag_s": 0.0, "upset_s": 0.0}
                # A trial of a jet knob would reach its time limit, and never a winner.
                | ({"kind": "timing"} if options.trials else {}),
                "valve": {"limits": [-LIMIT, LIMIT], "lag_s": options.lag_s},
                MANUAL: {"limits": [-LIMIT, LIMIT], "lag_s": options.lag_s, "manual": True, "start": 0.0},
            },
        },
    }
    (folder / "cluster.toml").write_text(tomli_w.dumps(settings | ours))


class Site:
    def __init__(self, folder):
        self.folder, self.file = folder, folder / "cluster.toml"
        self.settings = tomllib.loads(self.file.read_text())
        self.nodes = {node["name"]: node for node in self.settings["node"]}
        self.roles = {name: node["role"] for name, node in self.nodes.items()}
        self.lags_s = {name: knob["lag_s"] for name, knob in self.settings["instrument"]["knobs"].items()}
        self.poison = "indexer" in self.settings["indexing"]
        addresses = [self.nodes[name]["address"] for name in self.named("api")]
        self.secure = not addresses[0].startswith(("127.", "localhost:"))
        self.origins = [f"{'https' if self.secure else 'http'}://{address}" for address in addresses]
        self.urls = [f"{origin}/api/v1" for origin in self.origins]
        self.authority = folder / "credentials" / "authority.pem"

    def token(self, name):
        return (self.folder / "credentials" / f"{name}.token").read_text().strip()

    def connect(self):
        return aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(ssl=ssl.create_default_context(cafile=self.authority)),
            headers={"Authorization": f"Bearer {self.token('steer')}"} if self.secure else {},
        )

    def named(self, *roles):
        return [name for name, role in self.roles.items() if role in roles]

    def data(self, name):
        return self.folder / self.settings["data"] / name

    def command(self, verb, *options):
        return subprocess.run(
            [*BEAMLOOP, verb, str(self.file), *options], capture_output=True, text=True, timeout=180
        )
