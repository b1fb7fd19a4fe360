"""A drill spread over several machines. Each is given the same arguments, and works out the same cluster file.

A lane runs on the machine of its edge node, and is lost with it. The network is the real one, and faults come from
outside. Starting a machine again keeps its disks.
"""

import asyncio
import itertools
import os
import re
from collections.abc import Sequence
from pathlib import Path

from msgspec.structs import replace

from beamloop.config.cluster import Node
from beamloop.errors import InputError
from beamloop.sim.scenario import Scenario
from beamloop.sim.site import Secrets, StoreKind, is_site, read_secrets, scenario_nodes, write_site
from beamloop.sim.stage import rig_for, start_processes

# Where a role goes when it is given no machines of its own.
_FALLBACK = {
    "drill": "",
    "control": "drill",
    "edge": "drill",
    "remote": "drill",
    "store": "control",
    "agent": "control",
    "ledger": "control",
    "api": "control",
    "worker": "remote",
    "broker": "remote",
    "archive": "remote",
}


class Placement:
    def __init__(self, places: Sequence[str]) -> None:
        """Each is ROLE=HOST,HOST,..., where a host may hold one range, as in edge=node[1-16]."""
        self._hosts: dict[str, list[str]] = {}
        for place in places:
            role, _, hosts = place.partition("=")
            if role not in _FALLBACK or not hosts:
                raise InputError(f"{place!r} is not ROLE=HOSTS. The roles are: {', '.join(_FALLBACK)}.")
            self._hosts[role] = [host for pattern in hosts.split(",") for host in _expand(pattern.strip())]
        if len(self._hosts.get("drill", ())) != 1:
            raise InputError(
                "Name the one machine that runs the instrument and the clients: --on drill=HOST."
            )
        self.director = self._hosts["drill"][0]

    def hosts(self, role: str) -> list[str]:
        return self._hosts.get(role) or self.hosts(_FALLBACK[role])

    def check(self, machine: str | None) -> str:
        known = list(dict.fromkeys(host for hosts in self._hosts.values() for host in hosts))
        if machine not in known:
            raise InputError(f"Say which machine this is with --here, one of: {', '.join(known)}.")
        return machine

    def place(self, nodes: Sequence[Node], first_port: int) -> list[Node]:
        """The nodes of a role are dealt out over its machines. The instrument has `first_port`."""
        turns = {role: itertools.cycle(self.hosts(role)) for role in _FALLBACK}
        placed = []
        for place, node in enumerate(nodes):
            host = next(turns[node.role])
            placed.append(
                replace(node, machine=host, address=node.address and f"{host}:{first_port + 2 * place + 2}")
            )
        return placed


def _expand(pattern: str) -> list[str]:
    if match := re.fullmatch(r"(.*)\[(\d+)-(\d+)\](.*)", pattern):
        return [f"{match[1]}{number}{match[4]}" for number in range(int(match[2]), int(match[3]) + 1)]
    return [pattern]


def write_shared_site(
    scenario: Scenario,
    placement: Placement,
    site: Path,
    store: StoreKind,
    credentials: Path | None,
    port: int,
) -> Path:
    if (
        site.exists()
        and any(site.iterdir())
        and not (is_site(site) and read_secrets(site).scenario == scenario)
    ):
        raise InputError(f"{site} holds files that are not this drill's. Empty it, or choose another --data.")
    stand_ins = (f"127.0.0.1:{2 * number}" for number in itertools.count(1))
    nodes = placement.place(scenario_nodes(scenario, stand_ins, store), port)
    keys = str(credentials.resolve()) if credentials else None
    cluster_file = write_site(site, Secrets(scenario), nodes, f"{placement.director}:{port}", store, keys)
    os.sync()  # The machine may be about to lose its power.
    return cluster_file


async def serve_machine(cluster_file: Path, machine: str) -> None:
    """Run this machine's nodes and lanes until cancelled."""
    async with rig_for(cluster_file, iter(()), emulate_link=False) as rig:
        start_processes(rig, machine)
        await asyncio.Future()
