"""The logbook's route. Its docstring is the text of /openapi.json."""

import msgspec
from fastapi import Response

from beamloop.api.logbook.commands import PREFIXES, CommandEntries
from beamloop.api.logbook.entries import Entry, in_order, of_conditions, of_turns_by_hand
from beamloop.api.recent import Recent
from beamloop.api.routes import Count
from beamloop.api.schema import Routes, as_json
from beamloop.api.services import Services

ENTRIES_KEPT = 1000  # A question for more reads every decision.


def add_logbook_routes(routes: Routes, services: Services) -> None:
    recent, newest = Recent(), CommandEntries()

    async def encoded(last: int) -> bytes:
        if 0 < last <= ENTRIES_KEPT:
            await (commands := newest).catch_up(services.store, ENTRIES_KEPT)
        else:
            await (commands := CommandEntries()).take(await services.store.scan(*PREFIXES))
        conditions = of_conditions(
            services.watcher.past.events[-last:], (await services.watcher.situation()).conditions
        )
        by_hand = of_turns_by_hand(services.feed.recent.values())
        return msgspec.json.encode(in_order(commands.entries(), by_hand, conditions)[-last:])

    @routes.get("/logbook", list[Entry])
    async def logbook(last: Count = 50) -> Response:
        """The `last` notes, changes and conditions, oldest first, or all of them for 0. A note is a command."""
        return as_json(msgspec.Raw(await recent.fresh((last,), lambda: encoded(last))))
