"""The routes for conditions. Their docstrings are the text of /openapi.json."""

import logging

from fastapi import Request, Response

from beamloop.api.conditions.documents import Acknowledgement, Situation
from beamloop.api.conditions.watcher import Watcher
from beamloop.api.documents import NodeReport
from beamloop.api.guard import decoded_body
from beamloop.api.schema import Routes, as_json
from beamloop.api.workers import summarised

log = logging.getLogger(__name__)


def add_condition_routes(routes: Routes, watcher: Watcher) -> None:
    @routes.get("/conditions", Situation)
    async def conditions() -> Response:
        """What is wrong now, whether data are at risk, and past events. It answers also while results do not."""
        return as_json(await watcher.situation())

    @routes.get("/conditions/nodes", list[NodeReport])
    async def nodes() -> Response:
        """The nodes' health that the conditions rest on. Unlike /nodes, it never waits for a silent node."""
        await watcher.situation()
        return as_json(summarised(watcher.nodes))

    @routes.post("/conditions/acknowledge", Acknowledgement, {200: Situation})
    async def acknowledge(request: Request) -> Response:
        """Take the events that had ended by a time off the list. What is still wrong stays on it, but a
        `data_lost` becomes information."""
        asked = await decoded_body(request, Acknowledgement, "request", '{"until_unix_s": 1700000000}')
        watcher.acknowledge(asked.until_unix_s)
        log.info("%s acknowledged the past events.", request.client.host if request.client else "Somebody")
        return as_json(await watcher.situation())
