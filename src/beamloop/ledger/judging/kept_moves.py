"""Keeps what the moves have shown of each knob's upsets, across restarts, failovers and experiments.

The active ledger writes it to the store, and every ledger saves it in a file of its own. The ledger
of a new experiment starts from the files of the last. If all copies are lost, knobs are only mistrusted afresh.
"""

import asyncio
import logging
from collections.abc import Callable, Mapping
from contextlib import suppress
from typing import NoReturn

import msgspec
from msgspec.structs import replace

from beamloop.config.cluster import Cluster
from beamloop.config.instrument import KnobConfig
from beamloop.control import commissioned
from beamloop.control.store import Store
from beamloop.errors import Unreachable
from beamloop.ledger.commissioned_knobs import measured_in
from beamloop.net.host import Host
from beamloop.verdicts.shift.knob_memory import KnobMemory, Moves, for_next_experiment

log = logging.getLogger(__name__)

MOVES_KEY = "ledger/moves"
FILE_NAME = "moves.json"
SAVE_EVERY_S = 2.0


async def stored_memory(store: Store, knobs: Mapping[str, KnobConfig]) -> KnobMemory:
    """What the active ledger knew up to `SAVE_EVERY_S` ago, for other processes. Raises `Unreachable`."""
    memory = KnobMemory(knobs)
    if stored := await store.get(MOVES_KEY):
        memory.learn(msgspec.json.decode(stored, type=Moves))
    memory.measured = measured_in(commissioned.decoded(await store.get(commissioned.KEY)), knobs)
    return memory


class KeptMoves:
    """Copies a `KnobMemory` to and from the store and this ledger's disk. Copies are merged, so none can be too old."""

    def __init__(self, host: Host, cluster: Cluster, memory: KnobMemory) -> None:
        self._host, self._cluster, self._memory = host, cluster, memory
        self._in_store: bytes | None = None  # As last heard.

    async def restore(self) -> None:
        """Learn what this ledger has saved, or else what the last experiment's ledgers on this machine have."""
        try:
            self._memory.learn(await self._host.offload(self._read))
        except (OSError, msgspec.DecodeError) as error:
            log.warning(
                "The knobs' upsets must be learnt again, since %s cannot be read: %s", FILE_NAME, error
            )

    def _read(self) -> Moves:
        if FILE_NAME in self._host.disk.sizes():
            return msgspec.json.decode(self._host.disk.read(FILE_NAME), type=Moves)
        for name in reversed(self._cluster.earlier_experiments):
            if files := list(
                replace(self._cluster, experiment=name).experiment_folder.glob(f"*/{FILE_NAME}")
            ):
                newest = max(files, key=lambda file: file.stat().st_mtime)
                return for_next_experiment(msgspec.json.decode(newest.read_bytes(), type=Moves))
        return {}

    def hear(self, stored: bytes | None) -> None:
        """Take in the store's value of `MOVES_KEY`."""
        self._in_store = stored
        if stored:
            self._memory.learn(msgspec.json.decode(stored, type=Moves))

    async def run(self, store: Store, is_active: Callable[[], bool]) -> NoReturn:
        """Keep both copies up to date. One that cannot be written is tried again."""
        on_disk = b""
        while True:
            await asyncio.sleep(SAVE_EVERY_S)
            if not (moves := self._memory.newest()):
                continue
            content = msgspec.json.encode(dict(sorted(moves.items())))
            if content != on_disk:
                with suppress(OSError):  # Checkpoints fail too, and raise the alarm.
                    await self._host.offload(self._host.disk.replace, FILE_NAME, content)
                    on_disk = content
            if content != self._in_store and is_active():
                with suppress(Unreachable):
                    await store.commit({MOVES_KEY: self._in_store}, {MOVES_KEY: content})
