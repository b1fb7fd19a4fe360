"""The logbook's route. Its docstring is the text of /openapi.json."""

import msgspec
from fastapi import Response

from beamloop.api.conditions.tracker import as_event
from beamloop.api.logbook.commands import PREFIXES, CommandEntries
from beamloop.api.logbook.entries import Entry, in_order, of_conditions, of_turns_by_hand
from beamloop.api.logbook.old_turns import OldTurns
from beamloop.api.recent import Recent
from beamloop.api.routes import Count
from beamloop.api.schema import Routes, as_json
from beamloop.api.services import Services

ENTRIES_KEPT = 1000  # A question for more reads every decision.


def add_logbook_routes(routes: Routes, services: Services) -> None:
    recent, newest, old_turns = Recent(), CommandEntries(), OldTurns(services.store)

    async def encoded(last: int) -> bytes:
        if 0 < last <= ENTRIES_KEPT:
            await (commands := newest).catch_up(services.store, ENTRIES_KEPT)
        else:
            await (commands := CommandEntries()).take(await services.store.scan(*PREFIXES))
        ongoing = [as_event(it, 0.0) for it in (await services.watcher.situation()).conditions]
        conditions = of_conditions(services.watcher.past.events[-last:], ongoing)
        results = list(services.feed.recent.values())
        by_hand, old_before = of_turns_by_hand(results), services.feed.head.old_before if results else 0
        by_hand = await old_turns.before(old_before) | by_hand
        return msgspec.json.encode(in_order(commands.entries(by_hand, results), conditions)[-last:])

    @routes.get("/logbook", list[Entry])
    async def logbook(last: Count = 50) -> Response:
        """The `last` notes, changes and conditions, oldest first, or all of them for 0. A note is a command."""
        return as_json(msgspec.Raw(await recent.fresh((last,), lambda: encoded(last))))
