"""The etcd process of one store node.

It takes clients only on a Unix socket in a folder that only its owner can enter. With credentials, its peers must
show the cluster's certificate. Without, the store node has already refused any address but loopback. But etcd serves
its whole API to its peers. So it then meets them on a second such socket, behind a gate that admits only its own user.
"""

import ctypes
import os
import re
import shutil
import signal
import subprocess
import sys
from collections.abc import Mapping
from pathlib import Path

from beamloop.config.cluster import Cluster, Node
from beamloop.errors import InputError
from beamloop.model.addresses import split_address
from beamloop.net.access import credentials_of
from beamloop.net.transport.sockets import interface_for, listening_socket
from beamloop.net.trust import local_user, user_gate
from beamloop.net.trust.credentials import HUTCH_NAME

HEARTBEAT_MS = 30
ELECTION_MS = 300
_SOCKET = "client:0"  # etcd wants even a socket's name to look like host:port.
_PEER_SOCKET = "peer:0"
_OPTION_VARIABLE = re.compile(
    "ETCD_(?!UNSUPPORTED_ARCH)"
)  # Without that one, etcd 3.4 does not start on Arm.
_LIBC = ctypes.CDLL(None)
_PR_SET_PDEATHSIG = 1


class EtcdProcess:
    def __init__(self, cluster: Cluster, node: Node, folder: Path) -> None:
        if (program := shutil.which("etcd")) is None:
            raise InputError(
                "There is no `etcd` on the PATH. Install it (Debian: etcd-server), "
                "or name an existing cluster with `endpoints` under [store]."
            )
        self._program = program
        self._node = node
        self._credentials = credentials_of(cluster)
        if not self._credentials and not local_user.kernel_tells_users():
            raise InputError(
                "This kernel cannot tell users apart, so etcd needs credentials. Use `beamloop up`."
            )
        # etcd would only keep failing to find its peers.
        name = split_address(node.second_address)[0]
        if self._credentials and name.lower() not in map(
            str.lower, hosts := self._credentials.certified_hosts()
        ):
            raise InputError(
                f"etcd needs {self._credentials.certificate} to name {name}, the host of {node.name}, and it names "
                f"{', '.join(hosts)}. Use one of those, or make new credentials with `beamloop init --control {name}`."
            )
        self._folder = folder / "etcd"
        self._folder.mkdir(parents=True, exist_ok=True)
        self._folder.chmod(0o700)
        self._data = self._folder / "data"
        self._descriptor = os.open(self._folder, os.O_RDONLY)
        self._child: subprocess.Popen[bytes] | None = None
        self._gate: subprocess.Popen[bytes] | None = None

    @property
    def socket(self) -> str:
        """A socket's path may have only 107 bytes, and the folder's can be longer."""
        return f"/proc/self/fd/{self._descriptor}/{_SOCKET}"

    @property
    def running(self) -> bool:
        return _runs(self._child) and (self._credentials is not None or _runs(self._gate))

    @property
    def has_disk(self) -> bool:
        return (self._data / "member" / "wal").is_dir()

    @property
    def has_snapshot(self) -> bool:
        return any((self._data / "member" / "snap").glob("*.snap"))

    def check_disk(self) -> None:
        """Blocks, and raises `OSError`. A member that cannot write must not keep the others busy admitting it."""
        with (self._folder / "probe").open("wb", buffering=0) as file:
            file.write(bytes(4096))
            os.fsync(file.fileno())

    def peer_url(self, node: Node) -> str:
        return f"{'https' if self._credentials else 'http'}://{node.second_address}"

    def start(self, members: Mapping[str, str], *flags: str) -> None:
        """`members` gives the peer URL of each name. etcd reads them only if it has no disk."""
        peer_url = self.peer_url(self._node)
        options = {
            "name": self._node.name,
            "data-dir": self._data.name,
            "listen-client-urls": f"unix://{_SOCKET}",
            "advertise-client-urls": f"unix://{_SOCKET}",
            "listen-peer-urls": _listening_url(peer_url) if self._credentials else f"unix://{_PEER_SOCKET}",
            "initial-advertise-peer-urls": peer_url,
            "initial-cluster": ",".join(f"{name}={url}" for name, url in members.items()),
            "initial-cluster-token": os.urandom(8).hex(),
            "heartbeat-interval": HEARTBEAT_MS,
            "election-timeout": ELECTION_MS,
            "pre-vote": "true",
            "strict-reconfig-check": "false",  # It would refuse every change for 5 s after any member connects.
            "auto-compaction-retention": "1m",
            "snapshot-count": 5000,
            "logger": "zap",
            "log-level": "error",
        }
        if credentials := self._credentials:
            options |= {
                "peer-cert-file": credentials.certificate.resolve(),
                "peer-key-file": credentials.key.resolve(),
                "peer-trusted-ca-file": credentials.authority.resolve(),
                "peer-client-cert-auth": "true",
                "peer-cert-allowed-cn": HUTCH_NAME,
            }
        # Variables such as ETCD_NAME would collide with these options.
        environment = {name: value for name, value in os.environ.items() if not _OPTION_VARIABLE.match(name)}
        command = [self._program, *(f"--{name}={value}" for name, value in options.items()), *flags]
        for name in _SOCKET, _PEER_SOCKET:
            (self._folder / name).unlink(missing_ok=True)
        self.open_gate()
        self._child = subprocess.Popen(
            command, cwd=self._folder, env=environment, stdin=subprocess.DEVNULL, preexec_fn=_end_with_parent
        )

    def open_gate(self) -> None:
        """If one is needed and does not run yet."""
        if self._credentials is None and not _runs(self._gate):
            with listening_socket(self._node.second_address) as port:
                inner = f"/proc/self/fd/{self._descriptor}/{_PEER_SOCKET}"
                self._gate = subprocess.Popen(
                    [sys.executable, "-P", "-m", user_gate.__name__, str(port.fileno()), inner],
                    stdin=subprocess.DEVNULL,
                    pass_fds=(port.fileno(), self._descriptor),
                    preexec_fn=_end_with_parent,
                )

    def stop(self) -> None:
        """Blocks for a moment. etcd has synced all that it confirmed, so it is simply killed."""
        _kill(self._child)

    def wipe(self) -> None:
        """Blocks. The disk is only renamed, and kept until the next one is wiped."""
        if self._data.exists():
            shutil.rmtree(discarded := self._folder / "discarded", ignore_errors=True)
            self._data.rename(discarded)

    def close(self) -> None:
        self.stop()
        _kill(self._gate)
        os.close(self._descriptor)


def _runs(process: subprocess.Popen[bytes] | None) -> bool:
    return process is not None and process.poll() is None


def _kill(process: subprocess.Popen[bytes] | None) -> None:
    if process is not None:
        process.kill()
        process.wait()


def _listening_url(peer_url: str) -> str:
    """etcd binds only to numeric addresses."""
    scheme, _, address = peer_url.partition("://")
    host, port = split_address(address)
    return f"{scheme}://{interface_for(host)}:{port}"


def _end_with_parent() -> None:
    _LIBC.prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)
