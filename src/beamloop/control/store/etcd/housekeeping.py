"""Keeps etcd from filling with its own history, and says so when that is not beamloop's to do, or has come too late.

etcd compacts the history of all its keys at once. So an existing cluster is compacted only while it holds nothing but
the experiments under the cluster file's prefix. One that is shared gets an alarm from the start, until its owners are
seen to compact it.
"""

import asyncio
import logging
from contextlib import suppress
from typing import NoReturn

from beamloop.control.store.etcd.etcd_http import EtcdHttp, Range, Status
from beamloop.errors import BeamloopError, Unreachable

log = logging.getLogger(__name__)

LOOK_EVERY_S = 1.0
COMPACT_EVERY_S = 10.0  # Each compaction keeps the history since the one before.
LARGE_BYTES = 1 << 30  # Half of etcd's default quota.

_TURN_ON_COMPACTION = "Start etcd with --auto-compaction-retention=5m."
_FULL = (
    "etcd is full (NOSPACE) and takes no writes, so results are stale and steering is refused. Frames are still "
    "saved. Run `etcdctl compact {revision}`, `etcdctl defrag --cluster` and `etcdctl alarm disarm`."
)


class Housekeeper:
    """Give it a gateway of its own: some of its calls are meant to fail, and a failure moves a gateway on."""

    def __init__(self, gateway: EtcdHttp, prefix: str) -> None:
        self._gateway = gateway
        self._prefix = prefix.encode()
        self._status: Status | None = None
        self._history_alarm = ""

    def gauges(self) -> dict[str, float]:
        return {"etcd_bytes": self._status.size_bytes} if self._status else {}

    def alarms(self) -> list[str]:
        """etcd's own alarms hold for the whole cluster, and every member lists them."""
        alarms = []
        if status := self._status:
            raised = sorted({error.partition("alarm:")[2].strip() for error in status.errors} - {""})
            alarms = [
                _FULL.format(revision=status.header.revision)
                if name == "NOSPACE"
                else f"etcd has raised its {name} alarm. `etcdctl alarm list` names the member."
                for name in raised
            ]
        return alarms + [self._history_alarm] * bool(self._history_alarm)

    async def keep_looking(self) -> NoReturn:
        logged: list[str] = []
        while True:
            with suppress(BeamloopError):
                self._status = await self._gateway.call("maintenance/status", {}, Status)
            for alarm in (alarms := self.alarms()):
                if alarm not in logged:
                    log.error("%s", alarm)
            logged = alarms
            await asyncio.sleep(LOOK_EVERY_S)

    async def keep_compacting(self) -> NoReturn:
        """For an existing cluster. The members that store nodes run compact by themselves."""
        revision = 0
        while True:
            try:
                revision = await self._tend_history(revision)
                await asyncio.sleep(COMPACT_EVERY_S)
            except BeamloopError:
                await asyncio.sleep(LOOK_EVERY_S)

    async def _tend_history(self, earlier_revision: int) -> int:
        """Returns the present revision."""
        status = await self._gateway.call("maintenance/status", {}, Status)
        if not await self._is_shared():
            self._history_alarm = ""
            if 0 < earlier_revision < status.header.revision:
                await self._unless_compacted("kv/compaction", {"revision": earlier_revision})
        elif await self._unless_compacted("kv/range", {"key": self._prefix, "revision": 1}):
            self._history_alarm = (
                "etcd has never compacted its history, and beamloop does not, because other keys than its own are "
                f"there. With the default quota it will be full in under six hours. {_TURN_ON_COMPACTION}"
            )
        elif status.used_bytes > LARGE_BYTES:
            self._history_alarm = f"etcd holds over 1 GiB, and by default is full at 2. {_TURN_ON_COMPACTION}"
        else:
            self._history_alarm = ""
        return status.header.revision

    async def _is_shared(self) -> bool:
        """Our keys begin with `PREFIX/` or `PREFIX@`. This looks before, between and after those."""
        # As the end of a range, a zero byte means all further keys.
        bounds = [b"\0", *(self._prefix + it for it in (b"/", b"0", b"@", b"A")), b"\0"]
        for first, end in zip(bounds[::2], bounds[1::2], strict=True):
            request = {"key": first, "range_end": end, "limit": 1, "keys_only": True}
            if (await self._gateway.call("kv/range", request, Range)).kvs:
                return True
        return False

    async def _unless_compacted(self, path: str, request: dict[str, object]) -> bool:
        """Make the call. False if its revision has been compacted already."""
        try:
            await self._gateway.call(path, request, object)
        except Unreachable as error:
            if "has been compacted" not in str(error):
                raise
            return False
        return True
