"""The routes for results and commands. Their docstrings are the text of /openapi.json."""

import asyncio
import logging
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from typing import Annotated

import msgspec
from fastapi import HTTPException, Path, Query, Request, Response

from beamloop.api.agent_record import read_head
from beamloop.api.documents import MAX_OWN_COMMANDS, Decisions, NodeReport, Sequel
from beamloop.api.epoch_lists import listed
from beamloop.api.guard import decoded_body
from beamloop.api.schema import Routes, as_json, as_json_list
from beamloop.api.sequel import sequel
from beamloop.api.services import Services
from beamloop.api.workers import summarised
from beamloop.control.epoch_map import EXCLUSION_PREFIX
from beamloop.control.steering import read_decision
from beamloop.errors import InputError, Unreachable
from beamloop.ledger.publishing.published import decode_result
from beamloop.ledger.queries import messages
from beamloop.model.commands import Command, Decision, Reply
from beamloop.model.epochs import WITHOUT_A_MOVE
from beamloop.model.exclusions import Exclusion
from beamloop.model.glimpse import Glimpse
from beamloop.model.results import FrameList, FrameStory, Result, Window
from beamloop.model.trials import trial_behind

log = logging.getLogger(__name__)

Number = Annotated[int, Path(ge=0, lt=1 << 63)]
Count = Annotated[int, Query(ge=0, lt=1 << 63)]

Before = Annotated[int | None, Query(ge=0, lt=1 << 63)]
STORE_WITHIN_S = 1.0
STATUS_OF_REPLY = {"accepted": 200, "rejected": 409, "unknown": 503}
ANOTHER_EXPERIMENT = (
    "Another experiment has begun at this address since that epoch was shown. "
    "Look at its setting, then send a new command."
)


async def known_epoch(services: Services, number: int) -> Result:
    if (result := await services.feed.epoch(number)) is None:
        newest = await services.feed.current()
        raise HTTPException(404, f"There is no epoch {number}. The newest is {newest.epoch}.")
    return result


async def compared(services: Services, number: int, against: int) -> Result:
    for epoch in (number, against):
        await known_epoch(services, epoch)
    answer = await services.ask_ledger(messages.CompareQuery(number, against), messages.CompareAnswer)
    result = await known_epoch(services, number)  # An age holds at the moment of sending.
    return msgspec.structs.replace(result, verdict=answer.verdict, indexer=answer.verdict.indexer)


def add_result_routes(routes: Routes, services: Services) -> None:
    feed = services.feed

    @routes.get("/epochs/current", Result)
    async def current_epoch() -> Response:
        """The current epoch's result. It is never older than one that any API process has given before."""
        return as_json(feed.whole(await feed.current()))

    @routes.get("/stream", Result, "text/event-stream")
    async def stream() -> Response:
        """Server-sent events, with one result of the current epoch each. A slow reader skips results."""
        return await services.broadcast.open()

    @routes.get("/epochs", list[Result])
    async def epochs(last: Count = 0, since: Count = 0, before: Before = None) -> Response:
        """Every epoch's result, oldest first; or only the `last` ones, or those of a version above `since`.

        To read a long experiment in pages, give `last`, and as `before` the first epoch of the page that you have.
        """
        return await as_json_list(
            [feed.whole(decode_result(encoded), encoded) for encoded in piece.values()]
            async for piece in listed(feed, last, since, before)
        )

    @routes.get("/epochs/{n}", Result)
    async def epoch(n: Number) -> Response:
        """One epoch's result."""
        return as_json(feed.whole(await known_epoch(services, n)))

    @routes.get("/epochs/{n}/windows", list[Window])
    async def windows(n: Number) -> Response:
        """Each tier's coverage for every finished second of the epoch."""
        await known_epoch(services, n)
        return as_json((await feed.some([n])).windows(n))

    @routes.get("/epochs/{n}/against/{other}", Result)
    async def compare(n: Number, other: Number) -> Response:
        """The epoch's result, with its verdict taken against another epoch."""
        return as_json(await compared(services, n, other))

    @routes.get("/epochs/{n}/frames/{which}", FrameList)
    async def frames(
        n: Number,
        which: messages.Which,
        from_frame: Count = 0,
    ) -> Response:
        """The epoch's missing or lost frames, shed hits, hits that broke an indexer or lack pixels, or near misses."""
        await known_epoch(services, n)
        query = messages.FrameListQuery(n, which, from_frame)
        return as_json((await services.ask_ledger(query, messages.FrameListAnswer)).frames)

    @routes.get("/frames/{run}/{frame}", FrameStory)
    async def frame(run: Number, frame: Number) -> Response:
        """Where one frame is, and what became of it."""
        return as_json(
            (await services.ask_ledger(messages.FrameQuery(run, frame), messages.FrameAnswer)).story
        )

    @routes.get("/glimpse", Glimpse)
    async def glimpse() -> Response:
        """The newest second's frames, also while the control store has no quorum. It is no result, and of no epoch."""
        return as_json(await services.glimpse())

    @routes.get("/nodes", list[NodeReport])
    async def nodes(every_worker: bool = False) -> Response:
        """The health of every node. Many workers in the same state share a row, unless `every_worker` is set."""
        reports = await services.monitor.reports()
        return as_json(reports if every_worker else summarised(reports))


def _check_id(command_id: str) -> None:
    """An id becomes the `cause` of its epochs, where it must not pass for another cause."""
    if trial_behind(command_id):
        raise InputError(
            f"Ids such as {command_id!r:.80} are kept for trials. Begin yours with another word."
        )
    if command_id in ("start", "hand", *WITHOUT_A_MOVE):
        raise InputError(f"{command_id!r} is kept for epochs that no command has opened. Choose another id.")


@asynccontextmanager
async def _prompt_store() -> AsyncIterator[None]:
    try:
        async with asyncio.timeout(STORE_WITHIN_S):
            yield
    except TimeoutError:
        raise Unreachable("The control store is not answering.") from None


def add_command_routes(routes: Routes, services: Services) -> None:
    @routes.post("/commands", Command, dict.fromkeys(STATUS_OF_REPLY.values(), Reply))
    async def steer(request: Request) -> Response:
        """Submit a command. If the reply is `unknown`, or none comes, send the same command again."""
        example = '{"id": "c1", "epoch": 6, "set": {"distance_mm": 120}}'
        command = await decoded_body(request, Command, "command", example)
        sender = request.client.host if request.client else ""
        if not command.withdraw:
            _check_id(command.id)
        if command.experiment and not command.stop and command.experiment != services.feed.experiment:
            reply = Reply("rejected", command.id, reason=ANOTHER_EXPERIMENT, code="other_experiment")
        else:
            # The log is all of one experiment, and a retry that does not name it is still the same command.
            command = msgspec.structs.replace(command, experiment="")
            tune = services.trial_store.newest
            reply = await services.steering.submit(command, f"{sender} via {services.host.name}")
            if command.stop and not command.only and reply.status == "unknown":
                await services.trial_store.cancel_tune(f"{command.by[:100] or 'Somebody'} sent Stop.", tune)
        log.info("%s sent %.1000r: %r", sender, command, reply)
        return as_json(reply, STATUS_OF_REPLY[reply.status])

    @routes.get("/epochs/{n}/sequel", Sequel)
    async def sequel_of(
        n: Number, own: Annotated[tuple[str, ...], Query(max_length=MAX_OWN_COMMANDS)] = ()
    ) -> Response:
        """The newest epoch up to which nothing has moved since this one, but by the commands with the ids in `own`."""
        async with _prompt_store():
            return as_json(Sequel(await sequel(services.store, n, own, services.cluster.instrument.knobs)))

    @routes.get("/exclusions", list[Exclusion])
    async def exclusions() -> Response:
        """The stretches that commands have left out of the data sets, also those that were taken back."""
        async with _prompt_store():
            entries = await services.store.read(prefixes=[EXCLUSION_PREFIX])
        return as_json([msgspec.json.decode(entries[key], type=Exclusion) for key in sorted(entries)])

    @routes.get("/decisions", Decisions)
    async def decisions() -> Response:
        """How many commands have been decided. A move or trial that names this count is rejected after a later stop."""
        async with _prompt_store():
            head = await read_head(services.store)
        stop_age_s = services.stop_age.of(head.last_stop)
        return as_json(Decisions(head.decisions, stop_age_s, head.blockers))

    @routes.get("/commands/{id:path}", Decision)
    async def command(id: str) -> Response:
        """How one command was decided, who sent it, and how far its move has come."""
        if (decision := await read_decision(services.store, id)) is None:
            raise HTTPException(404, f"No command with the id {id!r} has been decided.")
        return as_json(decision)
