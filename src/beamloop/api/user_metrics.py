"""The route for the scientist's own metrics, which the metric node holds."""

from functools import partial
from typing import Annotated

import msgspec
from fastapi import Query, Response
from pydantic import Field

from beamloop.api.schema import Routes, as_json
from beamloop.api.services import Services
from beamloop.errors import BeamloopError
from beamloop.model.user_metrics import UserMetric, UserMetrics
from beamloop.net.calls import expect
from beamloop.user_metrics.protocol import UserMetricsAnswer, UserMetricsQuery

ANSWERS_WITHIN_S = 1.5


def add_user_metric_routes(routes: Routes, services: Services) -> None:
    @routes.get("/user-metrics", UserMetrics)
    async def user_metrics(
        epoch: Annotated[tuple[Annotated[int, Field(ge=0, lt=1 << 63)], ...], Query()] = (),
        since: Annotated[str, Query(max_length=1000)] = "",
    ) -> Response:
        """The means of your own metrics: in every epoch, in each `epoch` given, or those newer than `since`."""
        if (node := services.metric_node) is None:
            return as_json(UserMetrics([]))
        try:
            packet = await node.exchange(UserMetricsQuery(epoch, since), timeout_s=ANSWERS_WITHIN_S)
            expect(packet, UserMetricsAnswer)
        except BeamloopError:
            silent = partial(UserMetric, trouble="The metric node is not answering.")
            metrics = [
                silent(name, it.function, it.over, it.unit) for name, it in services.cluster.metrics.items()
            ]
            return as_json(UserMetrics(metrics, since, whole=not since))
        return as_json(msgspec.Raw(bytes(packet.payload)))
