"""A supervisor whose nodes can be harmed."""

import asyncio
import os
import shutil
import signal
import sys
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from random import Random
from typing import Any, Self

from msgspec.structs import replace

from beamloop.config.cluster import Node
from beamloop.deploy.supervisor import Supervisor
from beamloop.net.access import addresses_across, folder_of
from beamloop.sim.launch.conditions import Conditions, Routes, tell
from beamloop.sim.launch.disk import lose_power
from beamloop.sim.link import LinkState


class Rig(Supervisor):
    """`addresses` gives the link its ports: pass the iterator that the cluster's own came from.

    `substitutes` is "module:function". Each worker calls `function(host, cluster, node)`, and passes the
    dictionary that it returns to its role as keyword arguments. Other roles must not pay for its imports.
    """

    def __init__(
        self,
        cluster_file: Path,
        addresses: Iterator[str],
        link: LinkState | None = None,
        substitutes: str = "",
    ) -> None:
        super().__init__(cluster_file)
        self.folder = self.cluster.experiment_folder / ".rig"
        self.link = link
        self.conditions = {node.name: Conditions() for node in self.cluster.node}
        self.routes = Routes()
        if link is not None:
            firsts = {node.address for node in self.cluster.node}
            self.routes = Routes(
                *(
                    {
                        address: next(addresses)
                        for address in sorted(addresses_across(self.cluster, remote) & firsts)
                    }
                    for remote in (True, False)
                )
            )
        self._substitutes = substitutes

    async def __aenter__(self) -> Self:
        await super().__aenter__()
        self.folder.mkdir(exist_ok=True)
        tell(self.folder / "routes.json", self.routes)
        for name in self.conditions:
            self.set_conditions(name)
        if self.link is not None:
            self.set_link()
            self.start("link", self._command("link"))
        return self

    def command(self, node: Node) -> list[str]:
        return [*self._command(node.name), self._substitutes if node.role == "worker" else ""]

    def set_conditions(self, name: str, **changes: Any) -> None:
        self.conditions[name] = replace(self.conditions[name], **changes)
        tell(self.folder / f"{name}.json", self.conditions[name])

    def set_link(self, **changes: Any) -> None:
        if self.link is None:
            raise ValueError("this rig has no link")
        self.link = replace(self.link, **changes)
        tell(self.folder / "link.json", self.link)

    async def power_loss(self, name: str, for_s: float, torn_tail: bool, random: Random) -> int:
        """Its sockets are silent for `for_s`; then it is ready for `start`. Returns the unsynced bytes dropped."""
        self.signal(name, signal.SIGSTOP)
        try:
            await asyncio.sleep(for_s)
        finally:
            await self.stop(name, kill=True)
            dropped = lose_power(folder_of(self.cluster, name), self._journal(name), torn_tail, random)
        return dropped

    async def replace_disk(self, name: str, copy: Path | None = None) -> None:
        """Kill the node, and leave it an empty disk or the folder `copy`."""
        await self.stop(name, kill=True)
        folder = folder_of(self.cluster, name)
        await asyncio.to_thread(shutil.rmtree, folder, ignore_errors=True)
        self._journal(name).unlink(missing_ok=True)
        if copy is not None:
            copy.rename(folder)

    def family(self, name: str) -> list[int]:
        """The id of the node's process, then those of its children. Empty while it is down."""
        if name not in self.processes:
            return []
        pids = [self.processes[name].pid]
        with suppress(OSError):
            for listing in Path(f"/proc/{pids[0]}/task").glob("*/children"):
                pids += map(int, listing.read_text().split())
        return pids

    def cpu_s(self, name: str) -> float:
        """Since its process last started."""
        with suppress(OSError, KeyError):
            fields = Path(f"/proc/{self.processes[name].pid}/stat").read_text().rpartition(")")[2].split()
            return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")
        return 0.0

    def _journal(self, name: str) -> Path:
        return self.folder / f"{name}.synced"

    def _command(self, name: str) -> list[str]:
        return [sys.executable, "-m", "beamloop.sim.launch", str(self.cluster_file), str(self.folder), name]
