"""A loopback cluster from `beamloop init` and `beamloop node`. Only its own process groups are signalled."""

import contextlib
import os
import resource
import signal
import subprocess
from pathlib import Path

from audit.site import BEAMLOOP, Site, write_site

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
        settings = {"credentials": "credentials", "data": "data", "store": {"kind": options.store}}
        subprocess.run([*BEAMLOOP, "init", str(folder)], check=True, capture_output=True)
        write_site(folder, settings | {"node": nodes}, f"127.0.0.1:{options.port}", options)
        (folder / "logs").mkdir()
        super().__init__(folder)
        self.processes = {}

    def start(self, name, file=None):
        path = os.pathsep.join(filter(None, [str(CHECKOUT), os.environ.get("PYTHONPATH")]))
        with (self.folder / "logs" / f"{name}.log").open("ab") as log:
            self.processes[name] = subprocess.Popen(
                [*BEAMLOOP, "node", self.roles[name], str(file or self.file), "--name", name],
                stdout=log,
                stderr=log,
                start_new_session=True,
                env=os.environ | {"PYTHONPATH": path},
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

    def kill(self, name):
        self.signal(name, signal.SIGKILL)
        self.processes.pop(name).wait()

    def close(self):
        for name in list(self.processes):
            self.kill(name)
