"""The logbook's route. Its docstring is the text of /openapi.json."""

import msgspec
from fastapi import Response

from beamloop.api.logbook.entries import Entry, in_order, of_commands, of_conditions, of_turns_by_hand
from beamloop.api.logbook.stored import PREFIXES, decisions_among
from beamloop.api.recent import Recent
from beamloop.api.routes import Count
from beamloop.api.schema import Routes, as_json
from beamloop.api.services import Services
from beamloop.control import steering


def add_logbook_routes(routes: Routes, services: Services) -> None:
    recent = Recent()

    async def encoded(last: int) -> bytes:
        decisions = await decisions_among(await services.store.scan(steering.PREFIX))
        commands = list(of_commands(decisions))
        # Old decisions are packed, and are read only if the newest ones do not fill the answer.
        if not 0 < last <= len(commands) and len(decisions) < max((it.number for it in decisions), default=0):
            commands = list(of_commands(await decisions_among(await services.store.scan(*PREFIXES))))
        conditions = of_conditions(
            services.watcher.past.events, (await services.watcher.situation()).conditions
        )
        by_hand = of_turns_by_hand(services.feed.recent.values())
        return msgspec.json.encode(in_order(commands, by_hand, conditions)[-last:])

    @routes.get("/logbook", list[Entry])
    async def logbook(last: Count = 50) -> Response:
        """The `last` notes, changes and conditions, oldest first, or all of them for 0. A note is a command."""
        return as_json(msgspec.Raw(await recent.fresh((last,), lambda: encoded(last))))
