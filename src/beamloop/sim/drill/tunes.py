"""The client that starts each tune of a drill, and leaves it running. It writes down what it sees of it."""

import asyncio
import itertools
from collections.abc import Awaitable, Callable, Sequence
from contextlib import closing, suppress

import msgspec

from beamloop.errors import Unreachable
from beamloop.model.trials import Trial, TrialRequest
from beamloop.sim.drill.cue import Cue
from beamloop.sim.drill.http import Api, Session
from beamloop.sim.record import Tuned

PATIENCE_S = 5.0
LOOK_EVERY_S = 0.25
MAX_REQUESTS = 10  # One that is refused, as during a fault, is made again under a new id.


async def run_tune(
    cue: Cue, apis: Sequence[Api], place: int, steady_epoch: Callable[[], Awaitable[int]]
) -> None:
    tune, turns = cue.scenario.tune[place], itertools.cycle(apis)

    async def ask(path: str, request: TrialRequest | None = None) -> Trial | str:
        """The tune, or the words of a refusal."""
        while True:
            with closing(Session(next(turns))) as session, suppress(Unreachable):
                body = [msgspec.json.encode(request)] if request else []
                status, answer = await session.request(path, PATIENCE_S, *body)
                if status < 500:
                    return msgspec.json.decode(answer, type=Trial) if status == 200 else answer.decode()
            await asyncio.sleep(LOOK_EVERY_S)

    await cue.at(tune.at_s)
    for attempt in range(MAX_REQUESTS):
        name, epoch = f"tune-{place}-{attempt}", await steady_epoch()
        cue.journal.write("tunes", Tuned(cue.now_s(), place, name, "asked"))
        request = TrialRequest(name, epoch, by="tuner", tune={tune.knob: tune.range}, hold=tune.hold)
        if isinstance(seen := await ask("trials", request), Trial):
            break
        cue.journal.write("tunes", Tuned(cue.now_s(), place, name, "refused", words=seen))
        await asyncio.sleep(LOOK_EVERY_S * (attempt + 1))
    else:
        return
    cue.journal.write("tunes", Tuned(cue.now_s(), place, name, "running"))
    while isinstance(seen, str) or seen.state == "running":
        await asyncio.sleep(LOOK_EVERY_S)
        seen = await ask(f"trials/{name}")
    cue.journal.write("tunes", Tuned(cue.now_s(), place, name, "ended", seen.ending, seen.reason))
