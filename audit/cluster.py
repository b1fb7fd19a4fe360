"""A loopback cluster from `beamloop init` and `beamloop node`. Only its own process groups are signalled."""

import contextlib
import os
import signal
import subprocess
import sys
from pathlib import Path

import tomli_w

from audit.patterns import CELL, GEOMETRY

BEAMLOOP = str(Path(sys.executable).with_name("beamloop"))
READBACK_LAG_S = COUNTER_LAG_S = 0.05
KNOB_LAG_S = {"jet_um": 0.0, "valve": 0.2}
LIMIT = 1000
WINDOW_S = 5
# Small enough for pixels to be trimmed within a run.
EDGE_DISK_GIB = 0.3


class Cluster:
    def __init__(self, folder, store, port, rate_hz, edge_count):
        self.folder = folder
        self.file = folder / "cluster.toml"
        self.instrument = f"127.0.0.1:{port}"
        self.processes = {}
        counts = {"store": 3 if store == "etcd" else 1, "edge": edge_count, "archive": 3}
        counts |= dict.fromkeys(["agent", "ledger", "api", "broker", "worker"], 2)
        self.roles = {f"{role}{index}": role for role, count in counts.items() for index in range(count)}
        self.addresses = {name: f"127.0.0.1:{port + 2 + 2 * place}" for place, name in enumerate(self.roles)}
        self.urls = [f"http://{self.addresses[name]}/api/v1" for name in self.named("api")]
        subprocess.run([BEAMLOOP, "init", str(folder)], check=True, capture_output=True)
        (folder / "detector.geom").write_text(GEOMETRY)
        (folder / "sample.cell").write_text(CELL)
        (folder / "logs").mkdir()
        self.file.write_text(tomli_w.dumps(self._settings(store, rate_hz)))

    def _settings(self, store, rate_hz):
        nodes = [
            {"name": name, "role": role}
            | (
                {"machine": "127.0.0.1", "slots": 2}
                if role == "worker"
                else {"address": self.addresses[name]}
            )
            | ({"disk_gib": EDGE_DISK_GIB} if role == "edge" else {})
            for name, role in self.roles.items()
        ]
        return {
            "credentials": "credentials",
            "data": "data",
            "detector": {"geometry": "detector.geom", "rate_hz": rate_hz, "resend_window_s": WINDOW_S},
            "indexing": {"cell": "sample.cell"},
            "instrument": {
                "counter": self.instrument,
                "motors": self.instrument,
                "readback_lag_s": READBACK_LAG_S,
                "counter_lag_s": COUNTER_LAG_S,
                "knobs": {
                    knob: {"limits": [-LIMIT, LIMIT], "lag_s": lag_s} for knob, lag_s in KNOB_LAG_S.items()
                },
            },
            "store": {"kind": store},
            "node": nodes,
        }

    def named(self, *roles):
        return [name for name, role in self.roles.items() if role in roles]

    def data(self, name):
        return self.folder / "data" / name

    def start(self, name):
        with (self.folder / "logs" / f"{name}.log").open("ab") as log:
            command = [BEAMLOOP, "node", self.roles[name], str(self.file), "--name", name]
            self.processes[name] = subprocess.Popen(command, stdout=log, stderr=log, start_new_session=True)

    def signal(self, name, number):
        with contextlib.suppress(ProcessLookupError):
            os.killpg(self.processes[name].pid, number)

    def kill(self, name):
        self.signal(name, signal.SIGKILL)
        self.processes.pop(name).wait()

    def close(self):
        for name in list(self.processes):
            self.kill(name)

    def command(self, verb, *options):
        return subprocess.run(
            [BEAMLOOP, verb, str(self.file), *options], capture_output=True, text=True, timeout=180
        )
