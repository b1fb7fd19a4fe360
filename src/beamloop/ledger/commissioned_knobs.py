"""Gives the verdicts what commissioning has measured, revokes what a longer upset disproves, and keeps both.

Every ledger merges the control store's list with its own file, and at its start with the records of the site's other
experiments. If all copies are lost, the knobs only have their cautious wait again.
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
from beamloop.control.commissioned import ByKnob
from beamloop.control.site_knobs import FILE_NAME, of_site
from beamloop.control.store import Store
from beamloop.errors import Unreachable
from beamloop.net.host import Host
from beamloop.verdicts.shift.knob_memory import KnobMemory, Measured

log = logging.getLogger(__name__)

MERGE_EVERY_S = 1.0


def measured_in(by_knob: ByKnob, knobs: Mapping[str, KnobConfig]) -> dict[str, Measured]:
    """For `KnobMemory.measured`."""
    return {
        name: Measured(record.upset_after(knobs[name].declared_lag_s), record.moves, record.last_epoch)
        for name, record in by_knob.items()
        if record.holds and name in knobs
    }


class CommissionedKnobs:
    def __init__(self, host: Host, cluster: Cluster, memory: KnobMemory) -> None:
        self._host, self._cluster, self._memory = host, cluster, memory
        self._by_knob: ByKnob = {}

    def alarms(self) -> list[str]:
        return [
            f"upset: A move of {name} upset the jet for {record.revoked_by_s:.1f} s, and commissioning had found "
            f"at most {record.upset_s:.1f} s. Its verdicts wait longer again, and its recent ones may have been "
            f"upsets. Run `beamloop commission {name}`, or add `--forget`."
            for name, record in self._by_knob.items()
            if record.revoked_by_s is not None and name in self._cluster.instrument.knobs
        ]

    async def restore(self) -> None:
        """The memory must have this ledger's moves already."""
        try:
            self._take(await self._host.offload(self._read))
        except (OSError, msgspec.DecodeError) as error:
            log.warning("%s cannot be read, so it waits for the control store's copy: %s", FILE_NAME, error)
        if self._cluster.earlier_experiments:
            self._take(self._since_last_run(await self._host.offload(of_site, self._cluster)))

    def _since_last_run(self, site: ByKnob) -> ByKnob:
        """The records that are news here. This experiment's moves so far came before them, and cannot revoke them."""
        moves, own = self._memory.newest(), self._by_knob
        return {
            knob: replace(record, last_epoch=max([-1, *moves.get(knob, ())]))
            for knob, record in site.items()
            if knob not in own or record != replace(own[knob], last_epoch=-1)
        }

    async def run(self, store: Store, is_active: Callable[[], bool]) -> NoReturn:
        """A copy that cannot be written is tried again."""
        on_disk: ByKnob = {}
        while True:
            self._revoke()
            with suppress(Unreachable):
                self._take(in_store := commissioned.decoded(stored := await store.get(commissioned.KEY)))
                if is_active() and self._by_knob != in_store:
                    content = commissioned.encoded(self._by_knob)
                    await store.commit({commissioned.KEY: stored}, {commissioned.KEY: content})
            if (by_knob := self._by_knob) != on_disk:
                with suppress(OSError):  # Checkpoints fail too, and raise the alarm.
                    await self._host.offload(
                        self._host.disk.replace, FILE_NAME, commissioned.encoded(by_knob)
                    )
                    on_disk = by_knob
            await asyncio.sleep(MERGE_EVERY_S)

    def _take(self, by_knob: ByKnob) -> None:
        self._by_knob = commissioned.merged(by_knob, self._by_knob)
        self._memory.measured = measured_in(self._by_knob, self._cluster.instrument.knobs)

    def _revoke(self) -> None:
        for name in list(self._memory.measured):
            if (longer_s := self._memory.revoked(name)) is not None:
                log.warning("An upset of %.1f s has revoked what was measured of %s.", longer_s, name)
                self._take({name: replace(self._by_knob[name], revoked_by_s=longer_s)})

    def _read(self) -> ByKnob:
        has_file = FILE_NAME in self._host.disk.sizes()
        return commissioned.decoded(self._host.disk.read(FILE_NAME) if has_file else None)
