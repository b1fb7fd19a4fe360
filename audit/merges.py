"""Asks for the merges of the first data sets all through a run. At its end, has them made again from nothing."""

import asyncio
import time

DATA_SETS, CURRENT_S = 3, 120


def data_set_of(result):
    """The values of the knobs that are not mere alignment."""
    return round(result["setting"]["valve"], 3), round(result["setting"]["nozzle"], 3)


class Merges:
    def __init__(self, session):
        self._session, self._clients = session, session.clients
        self._epochs = {}  # One of each data set.
        self.log = {"views": [], "final": [], "afresh": []}

    async def _ask(self, epoch):
        asked_t = time.monotonic()
        report = await self._clients.get(f"/epochs/{epoch}/quality?space_group=P222", 5)
        view = {"epoch": epoch, "asked_t": asked_t, "got_t": time.monotonic(), "report": report}
        self.log["views"] += [view] * bool(report)
        return view

    async def poll(self):
        while True:
            await asyncio.sleep(0.5)
            result = self._clients.newest
            if result and result["kind"] == "steady" and result["remote"]["indexed"]:
                self._epochs.setdefault(data_set_of(result), result["epoch"])
            for epoch in [*self._epochs.values()][:DATA_SETS]:
                await self._ask(epoch)

    async def _when_current(self, epoch):
        end_t = time.monotonic() + CURRENT_S
        while True:
            await asyncio.sleep(1.1)  # Viewers share the answer of one second.
            view = await self._ask(epoch)
            if (view["report"] or {}).get("state") == "current" or time.monotonic() > end_t:
                return view

    async def finish(self):
        """Ledgers go too, since they remember the last figures."""
        epochs = [*self._epochs.values()][:DATA_SETS]
        self.log["final"] = await asyncio.gather(*map(self._when_current, epochs))
        await self._session.faults.inflict("kill", self._session.cluster.named("broker", "ledger"), 0.1)
        self.log["afresh"] = await asyncio.gather(*map(self._when_current, epochs))
