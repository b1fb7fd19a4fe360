"""Starts processes on this machine, starts them again when they end, and leaves none behind."""

import asyncio
import logging
import os
import signal
import subprocess
import sys
import time
from collections.abc import Callable, Iterable, Sequence
from contextlib import AbstractContextManager, closing, nullcontext, suppress
from pathlib import Path
from typing import BinaryIO, Self

from beamloop.config.cluster import Node
from beamloop.config.file import read_cluster
from beamloop.deploy import finishing
from beamloop.deploy.logs import last_words_in, logs_of, rotate
from beamloop.deploy.process import SUPERVISOR_VARIABLE, UNUSABLE_FOLDER, postpone_forced_exit
from beamloop.errors import BeamloopError
from beamloop.net.access import host_in
from beamloop.net.calls import Caller
from beamloop.net.health import JOINING_GAUGE, Health, HealthRequest

log = logging.getLogger(__name__)

RESTART_PAUSE_S = (0.2, 5.0)  # It doubles from the first to the second while a process keeps ending early.
STOP_PATIENCE_S = 5.0
GATEWAY, GATEWAY_PATIENCE_S = "gateway", 130.0  # It saves its backlog before it ends.
_POLL_S = 0.05
_EXPLAIN_EVERY_S = 10.0
_JOINED_WITHIN_S = 3.0
# Each process has one job. A pool of BLAS threads in every one would only fight for cores.
_ONE_THREAD = {"OPENBLAS_NUM_THREADS": "1", "OMP_NUM_THREADS": "1"}
_UNBUFFERED = {"PYTHONUNBUFFERED": "1"}  # What users' code prints must reach the log even if it then hangs.


class Supervisor:
    def __init__(self, cluster_file: Path, logs: Path | None = None) -> None:
        self.cluster_file = cluster_file.resolve()
        self.cluster = read_cluster(cluster_file)
        self.logs = logs or logs_of(self.cluster)
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.crashes: list[
            tuple[str, str]
        ] = []  # The newest ends that nobody asked for: name and last words.
        self._gave_up = ""  # Why the latest process that was not killed ended.
        self._without_disk: dict[str, str] = {}  # Why, for each that could not use its folder.
        self._have_run: set[str] = (
            set()
        )  # Those that were once ready or lasted, so that their set-up is right.
        self._commands: dict[str, Sequence[str]] = {}
        self._keepers: dict[str, asyncio.Task[None]] = {}
        self._host = host_in(self.cluster, "supervisor")
        self.members = self._host.membership.members

    async def __aenter__(self) -> Self:
        self.logs.mkdir(parents=True, exist_ok=True)
        return self

    async def __aexit__(self, *_: object) -> None:
        patience_s = 2 * (STOP_PATIENCE_S + finishing.PATIENCE_S)
        postpone_forced_exit(patience_s + GATEWAY_PATIENCE_S * (GATEWAY in self.processes))
        try:
            await self.stop(GATEWAY)  # First, while the edge nodes can still save what it holds.
            here = [
                it for it in self.members.known.applied_to(self.cluster).node if it.name in self.processes
            ]
            edges = {it: self.processes[it.name].pid for it in here if it.role == "edge"}
            agents = [it.name for it in here if it.role == "agent"]
            await finishing.close_to_lanes(self._host, edges)
            if agents or edges:
                await finishing.let_agent_finish(self._host, self.cluster)
            if agents:
                await asyncio.gather(*map(self.stop, agents))
                await finishing.let_ledger_finish(self._host, self.cluster)
            stores = {node.name for node in self.cluster.nodes("store")}  # Last: leases are given up there.
            await asyncio.gather(*map(self.stop, self.processes.keys() - stores))
        finally:
            await asyncio.gather(*(self.stop(name) for name in list(self.processes)))

    def command(self, node: Node) -> list[str]:
        return [
            sys.executable,
            "-m",
            "beamloop",
            "node",
            node.role,
            str(self.cluster_file),
            "--name",
            node.name,
        ]

    def start_all(self, nodes: Iterable[Node] | None = None) -> None:
        for node in self.cluster.node if nodes is None else nodes:
            self.start(node.name, self.command(node))

    def start(self, name: str, command: Sequence[str] | None = None) -> None:
        """Without `command`, start the same one again. The program should call `process.run_process`."""
        if name in self.processes:
            raise ValueError(f"{name} is running already")
        self._commands[name] = command or self._commands[name]
        self._spawn(name)
        self._keepers[name] = asyncio.create_task(self._keep(name))

    def signal(self, name: str, number: int) -> None:
        """Signal the process and its children."""
        with suppress(ProcessLookupError, KeyError):
            os.killpg(self.processes[name].pid, number)

    async def stop(self, name: str, *, kill: bool = False) -> None:
        """End a process, which stays down until `start`."""
        if (keeper := self._keepers.pop(name, None)) is None:
            return
        keeper.cancel()
        patience_s = GATEWAY_PATIENCE_S if name == GATEWAY else STOP_PATIENCE_S
        process, deadline = self.processes[name], time.monotonic() + patience_s
        try:
            if not kill:
                process.terminate()
                self.signal(name, signal.SIGCONT)
                while process.poll() is None and time.monotonic() < deadline:
                    await asyncio.sleep(0.01)
        finally:
            self.signal(name, signal.SIGKILL)
        while process.poll() is None:
            await asyncio.sleep(0.005)
        del self.processes[name]

    async def health(self, node: Node) -> Health | None:
        with closing(Caller(self._host, node.health_address)) as caller, suppress(BeamloopError):
            return await caller.call(HealthRequest(), Health, timeout_s=2.0)
        return None

    async def wait_ready(
        self,
        timeout_s: float = 240.0,
        progress: Callable[[list[str]], None] = lambda _: None,
        *,
        with_results: bool = True,
        outlast_disks: bool = False,
    ) -> None:
        """Wait for the nodes started here that have a port. If one that has never run gives up, raise with its reason.

        An API node has no results until the detector is first armed. Without `with_results`, it only has to answer,
        and nodes that can learn their experiment only from machines that are not up yet are not waited for.
        With `outlast_disks`, a node that cannot use its folder is named and waited for, while the others run.
        """
        nodes = self.members.known.applied_to(self.cluster).node
        waiting = [node for node in nodes if node.name in self.processes and node.address]
        deadline, self._gave_up = time.monotonic() + timeout_s, ""
        self._without_disk.clear()
        explain_at = time.monotonic() + _EXPLAIN_EVERY_S
        explained: dict[Node, tuple[str, ...]] = {}
        while waiting:
            progress([node.name for node in waiting])
            await asyncio.sleep(0.1)
            answers = dict(zip(waiting, await asyncio.gather(*map(self.health, waiting)), strict=True))
            for reason in filter(None, [self._gave_up, *self._without_disk.values()]):
                if reason == self._gave_up or not outlast_disks:
                    raise BeamloopError(reason)
            joining_s = {node: it.gauges.get(JOINING_GAUGE, 0.0) for node, it in answers.items() if it}
            waiting = [
                node
                for node, health in answers.items()
                if not health
                or joining_s[node]
                or not (health.ready or (node.role == "api" and not with_results))
            ]
            self._have_run |= {node.name for node in answers if node not in waiting}
            only_others = not with_results and all(
                joining_s.get(node, 0) > _JOINED_WITHIN_S for node in waiting
            )
            if only_others or time.monotonic() > explain_at:
                explain_at += _EXPLAIN_EVERY_S
                for node, health in answers.items():
                    # An alarm need not be why the node is late, so the message does not say that it is.
                    if node in waiting and health and health.alarms and health.alarms != explained.get(node):
                        explained[node] = health.alarms
                        log.warning(
                            "%s is still starting. Its alarms: %s", node.name, " ".join(health.alarms)
                        )
            if only_others:
                return
            if waiting and time.monotonic() > deadline:
                names = ", ".join(node.name for node in waiting)
                raise BeamloopError(f"Not ready after {timeout_s:g} s: {names}. The logs are in {self.logs}.")

    def log_of(self, name: str) -> Path:
        return self.logs / f"{name}.log"

    def _spawn(self, name: str) -> None:
        with self._opened_log(name) as output:
            self.processes[name] = subprocess.Popen(
                self._commands[name],
                stdin=subprocess.DEVNULL,
                stdout=output,
                stderr=output,
                process_group=0,
                env=_ONE_THREAD | _UNBUFFERED | os.environ | {SUPERVISOR_VARIABLE: str(os.getpid())},
            )

    def _opened_log(self, name: str) -> AbstractContextManager[BinaryIO | None]:
        """A process whose log cannot be written runs all the same, and prints where this one does."""
        try:
            self.logs.mkdir(parents=True, exist_ok=True)
            return self.log_of(name).open("ab")
        except OSError as error:
            log.warning("Cannot write %s: %s.", self.log_of(name), error.strerror)
            return nullcontext()

    async def _keep(self, name: str) -> None:
        pause_s, longest_s = RESTART_PAUSE_S
        while True:
            began = time.monotonic()
            while (code := self.processes[name].poll()) is None:
                rotate(self.log_of(name))
                await asyncio.sleep(_POLL_S)
            self.signal(name, signal.SIGKILL)
            last_words = last_words_in(self.log_of(name)) if code > 0 else f"it ended with status {code}."
            if lasted := time.monotonic() > began + 30:
                self._have_run.add(name)
            # One that was added by mistake must not keep the others from starting, since they are needed to retire it.
            if code > 0 and self.members.known.stage(name).is_read:
                reason = f"{name} could not start: {last_words} (Its log is {self.log_of(name)}.)"
                if last_words.startswith(UNUSABLE_FOLDER):
                    if self._without_disk.get(name) != reason:
                        self._without_disk[name] = reason
                        log.warning(reason)
                elif name != GATEWAY and name not in self._have_run:  # A gateway's source may come up later.
                    self._gave_up = reason
            self.crashes = [*self.crashes[-999:], (name, last_words)]
            pause_s = RESTART_PAUSE_S[0] if lasted else min(2 * pause_s, longest_s)
            log.info("%s ended, and starts again in %.1f s: %s", name, pause_s, last_words)
            await asyncio.sleep(pause_s)
            try:
                self._spawn(name)
            except OSError as error:  # A lack of memory, say, must not end the supervision.
                log.warning("Cannot start %s: %s", name, error)
