"""The client that starts each tune of a drill, and leaves it running. It writes down what it sees of it."""

import asyncio
import itertools
from collections.abc import Awaitable, Callable, Iterator, Sequence
from contextlib import closing, suppress
from functools import partial
from typing import TypeVar

import msgspec

from beamloop.errors import Unreachable
from beamloop.model.commands import Decision
from beamloop.model.trials import BACK, TO_WHAT_GAVE_MORE, Trial, TrialRequest, command_id, tune_behind
from beamloop.sim.drill.cue import Cue
from beamloop.sim.drill.http import Api, Session
from beamloop.sim.record import Tuned

PATIENCE_S = 5.0
LOOK_EVERY_S = 0.25
MAX_REQUESTS = 10  # One that is refused, as during a fault, is made again under a new id.
DECISIONS_WITHIN_S = 60.0
A = TypeVar("A")


async def run_tune(
    cue: Cue, apis: Sequence[Api], place: int, steady_epoch: Callable[[], Awaitable[int]]
) -> None:
    tune, ask = cue.scenario.tune[place], partial(_ask, itertools.cycle(apis), Trial)
    await cue.at(tune.at_s)
    for attempt in range(MAX_REQUESTS):
        name, epoch = _id(place, attempt), await steady_epoch()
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


async def record_tune_commands(cue: Cue, apis: Sequence[Api]) -> None:
    """Writes down how the cluster has decided the moves of every tune. Call it once no more frames come.

    It asks for each move that a tune says it has sent, and for each that the instrument has made in a tune's name.
    A move whose decision cannot be found fails the checks.
    """
    turns = itertools.cycle(apis)
    with suppress(TimeoutError):
        async with asyncio.timeout(DECISIONS_WITHIN_S):
            names = []
            for place, attempt in itertools.product(range(len(cue.scenario.tune)), range(MAX_REQUESTS)):
                if isinstance(tune := await _ask(turns, Trial, f"trials/{_id(place, attempt)}"), Trial):
                    moves: list[int | str] = [*range(1, tune.sent + 1), TO_WHAT_GAVE_MORE, BACK]
                    names += [command_id(tune.request.id, move) for move in moves]
            names += [
                it.command for it in cue.instrument.motors.moves if it.command and tune_behind(it.command)
            ]
            for name in dict.fromkeys(names):
                if isinstance(decision := await _ask(turns, Decision, f"commands/{name}"), Decision):
                    cue.journal.write("tune_commands", decision)


def _id(place: int, attempt: int) -> str:
    return f"tune-{place}-{attempt}"


async def _ask(
    turns: Iterator[Api], kind: type[A], path: str, request: TrialRequest | None = None
) -> A | str:
    """The first answer that one of the API processes gives, or the words of its refusal."""
    while True:
        with closing(Session(next(turns))) as session, suppress(Unreachable):
            body = [msgspec.json.encode(request)] if request else []
            status, answer = await session.request(path, PATIENCE_S, *body)
            if status < 500:
                return msgspec.json.decode(answer, type=kind) if status == 200 else answer.decode()
        await asyncio.sleep(LOOK_EVERY_S)
