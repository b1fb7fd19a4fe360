"""A loopback cluster from `beamloop init` and `beamloop node`. Only its own process groups are signalled."""

import contextlib
import os
import resource
import shutil
import signal
import subprocess
import sys
from pathlib import Path

from audit import shortages
from audit.site import Site, write_site
from audit.upgrades import second_build

# Workers import the audit's indexer from here.
CHECKOUT = Path(__file__).parents[1]


class Cluster(Site):
    def __init__(self, folder, options):
        counts = {"store": 3 if options.store == "etcd" else 1, "edge": options.edges, "archive": 3}
        counts |= dict.fromkeys(["agent", "ledger", "api", "broker", "worker"], 2)
        roles = {f"{role}{index}": role for role, count in counts.items() for index in range(count)}
        nodes = [
            {"name": name, "role": role}
            | (
                {"machine": "127.0.0.1"}
                if role == "worker"
                else {"address": f"127.0.0.1:{options.port + 2 + 2 * place}"}
            )
            for place, (name, role) in enumerate(roles.items())
        ]
        for place, node in enumerate(node for node in nodes if node["role"] == "edge" and options.racks):
            node["rack"] = f"rack{place % options.racks}"
        for node in nodes if options.apart else []:
            node["machine"] = node["name"]
        for node in nodes if options.upgrade else []:
            node["machine"] = f"machine{node['name'][-1]}"
        settings = {"credentials": "credentials", "data": "data", "store": {"kind": options.store}}
        self._first_python = options.upgrade_from or sys.executable
        subprocess.run(
            [self._first_python, "-m", "beamloop", "init", folder], check=True, capture_output=True
        )
        write_site(folder, settings | {"node": nodes}, f"127.0.0.1:{options.port}", options)
        (folder / "logs").mkdir()
        super().__init__(folder)
        self.processes, self.retired, self._options = {}, set(), options
        self.builds, self.second_build = (
            {},
            second_build(folder, not options.upgrade_from) if options.upgrade else None,
        )

    def enlist(self, name):
        """Gives a node that is in no file an address. Returns the options that `cluster add` needs for it."""
        role, address = name.rstrip("0123456789"), f"127.0.0.1:{self._options.port + 2 + 2 * len(self.nodes)}"
        node = self.nodes.setdefault(name, {"name": name, "role": role, "address": address})
        room = ["--disk-gib", str(self._options.edge_gib)] * (role == "edge")
        return ["--role", role, "--address", node["address"], *room]

    def data(self, name):
        return self._machine_of(name) / "data" / name

    def _machine_of(self, name):
        """The folder that the node runs in. One of its own has the site's files, and no other node's data."""
        folder = self.folder / "machines" / name if self._options.apart else self.folder
        if not folder.exists():
            folder.mkdir(parents=True)
            for path in [self.folder / "credentials", *self.folder.glob("*.*")]:
                (shutil.copytree if path.is_dir() else shutil.copy)(path, folder / path.name)
        return folder

    def start(self, name, file=None):
        role = self.nodes[name]["role"]
        python = sys.executable if self.builds.get(name) else self._first_python
        module = "audit.wrong_clock" if self._options.clocks else "beamloop"
        if role == "edge" and ":slow:" in (self._options.plan or ""):
            module = "audit.shortages"
        path = os.pathsep.join(
            filter(None, [str(self.builds.get(name) or ""), str(CHECKOUT), os.environ.get("PYTHONPATH")])
        )
        with (self.folder / "logs" / f"{name}.log").open("ab") as log:
            self.processes[name] = subprocess.Popen(
                [
                    *(python, "-m", module),
                    "node",
                    role,
                    str(file or self._machine_of(name) / self.file.name),
                    "--name",
                    name,
                ],
                stdout=log,
                stderr=log,
                start_new_session=True,
                env=os.environ | {"PYTHONPATH": path, shortages.SLOW_FILE: str(self._slow_file(name))},
            )

    def signal(self, name, number):
        with contextlib.suppress(ProcessLookupError):
            os.killpg(self.processes[name].pid, number)

    def allow_writes(self, name, allowed):
        """With a file size limit of zero, the kernel fails every write of the node and its children."""
        limits = (resource.RLIM_INFINITY if allowed else 0, resource.RLIM_INFINITY)
        for pid in (int(path.name) for path in Path("/proc").glob("[0-9]*")):
            with contextlib.suppress(ProcessLookupError):
                if os.getsid(pid) == self.processes[name].pid:
                    resource.prlimit(pid, resource.RLIMIT_FSIZE, limits)

    def limit(self, kind, name, limited):
        """Makes a node's network `narrow` or its disk `slow`, or ends that."""
        if kind == "narrow":
            port = int(self.nodes[name]["address"].rpartition(":")[2])
            shortages.narrow(port, self._options.narrow_mbit_s if limited else None)
        else:
            self._slow_file(name).write_text(str(self._options.slow_mb_s) if limited else "")

    def _slow_file(self, name):
        return self.folder / "logs" / f"{name}.slow"

    def kill(self, name):
        self.signal(name, signal.SIGKILL)
        self.processes.pop(name).wait()

    def close(self):
        for name in list(self.processes):
            self.kill(name)
