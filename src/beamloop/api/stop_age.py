"""How long ago the last stop was decided, at least. A client that was held up asks whether that was meanwhile.

The stop's own date is by the agent's wall clock, which may be behind this machine's. So it counts from when this
process first heard of the stop.
"""

from contextlib import aclosing

from beamloop.control.agent.state import HEAD_KEY, LastStop, decode_head
from beamloop.control.store import Store
from beamloop.net.host import Host

NO_STOP_S = 1e9  # JSON has no infinity.


class StopAge:
    def __init__(self, host: Host, store: Store) -> None:
        self._now, self._store = host.now, store
        self._stop, self._heard_at = LastStop(), 0.0

    async def follow(self) -> None:
        async with aclosing(self._store.watch(HEAD_KEY)) as updates:
            async for entries, _ in updates:
                if head := entries.get(HEAD_KEY):
                    self.of(decode_head(head).last_stop)

    def of(self, stop: LastStop) -> float:
        if stop != self._stop:
            self._stop, self._heard_at = stop, self._now()
        return self._now() - self._heard_at if stop.decision else NO_STOP_S
