"""The one question that every node with a port answers."""

from collections.abc import Callable

from beamloop.net.calls import Router
from beamloop.net.wire import Message


class HealthRequest(Message, frozen=True):
    pass


class Health(Message, frozen=True):
    ready: bool = True  # It has caught up, and can do its job.
    active: bool = True  # False for a standby.
    gauges: dict[str, float] = {}  # Names end in their unit, or in `_total` for a counter.
    alarms: tuple[str, ...] = ()


def answer_health(router: Router, report: Callable[[], Health]) -> None:
    async def answer(_: HealthRequest, __: memoryview) -> Health:
        return report()

    router.call(HealthRequest, answer)
