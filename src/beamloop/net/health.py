"""The one question that every node with a port answers."""

from collections.abc import Callable
from typing import Literal, Self

import msgspec

from beamloop.config.members import NEWEST_FORMAT, MemberList
from beamloop.model.alarms import Alarm, as_sent
from beamloop.net.build import own_build
from beamloop.net.calls import Answer, Done, Router
from beamloop.net.corruption import corruption_alarms
from beamloop.net.restarts import Restart, recent_restarts
from beamloop.net.retries import retry_alarms
from beamloop.net.trust.ranks import Trust
from beamloop.net.wire import Message

JOINING_GAUGE = "joining_s"  # Reported only by a node that has yet to learn its experiment.


class HealthRequest(Message, frozen=True):
    least_rank = Trust.WORKER


class Echo(Message, frozen=True):
    """The answer is `Done`, with the same payload. See `large_packets`."""

    least_rank = Trust.CENTRE


class WorkerHealth(msgspec.Struct, frozen=True):
    """What a broker knows of one worker. Workers have no port, so they cannot be asked."""

    name: str
    state: Literal["ready", "stuck", "left"]
    slots: int
    for_s: float  # How long it has held hits without answering one, or how long ago it left.
    restarts: tuple[Restart, ...] = ()
    build: str = ""


class Progress(msgspec.Struct, frozen=True):
    """The progress of a node that is being added or retired."""

    waits_for: str = ""  # Empty once it may go on to its next stage.
    left_batches: int | None = None  # That need a copy before it can be retired.


class Health(Message, frozen=True):
    least_rank = Trust.WORKER

    ready: bool = True  # It has caught up, and can do its job.
    active: bool = True  # False for a standby.
    gauges: dict[str, float] = {}  # Names end in their unit, or in `_total` for a counter.
    alarms: tuple[str, ...] = ()  # `raising` fills in these and their codes.
    restarts: tuple[Restart, ...] = ()  # `answer_health` fills them in.
    workers: tuple[WorkerHealth, ...] = ()  # Only a broker has any.
    members: MemberList | None = None  # From an edge node or an agent.
    progress: dict[
        str, Progress
    ] = {}  # From an agent, by the name of each node that is being added or retired.
    build: str = ""  # `answer_health` fills in these two.
    newest_format: int = 1  # Of the stored formats that the build knows.
    listed_edges: tuple[str, ...] = ()  # Those in the cluster file of a node that has not joined yet.
    alarm_codes: tuple[str, ...] = ()

    def raising(self, *alarms: Alarm) -> Self:
        """With these alarms too, but for those with an empty sentence."""
        sentences, codes = as_sent([it for it in alarms if it])
        return msgspec.structs.replace(
            self, alarms=self.alarms + sentences, alarm_codes=self.alarm_codes + codes
        )


def with_process_news(health: Health) -> Health:
    """A role's health, with the build, restarts and alarms that belong to the whole process."""
    health = health.raising(*corruption_alarms(), *retry_alarms())
    return msgspec.structs.replace(
        health, restarts=recent_restarts(), build=own_build(), newest_format=NEWEST_FORMAT
    )


def answer_health(router: Router, report: Callable[[], Health]) -> None:
    async def answer(_: HealthRequest, __: memoryview) -> Health:
        return with_process_news(report())

    async def echo(_: Echo, payload: memoryview) -> Answer:
        return Done(), [bytes(payload)]

    router.call(HealthRequest, answer)
    router.call(Echo, echo)
