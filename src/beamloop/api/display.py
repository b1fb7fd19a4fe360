"""The routes behind the dashboard's tables and pictures."""

from collections.abc import Awaitable, Callable
from typing import Annotated

import msgspec
from fastapi import Query, Response

from beamloop.api.documents import Card, HitPicture, Instrument, Stretch
from beamloop.api.hits import Hits
from beamloop.api.recent import Recent
from beamloop.api.routes import Count, Number, compared, known_epoch
from beamloop.api.schema import Routes, as_json
from beamloop.api.services import Services
from beamloop.api.timeline import timeline
from beamloop.api.wording import headline
from beamloop.ledger.queries import PlotsAnswer, PlotsQuery, SummaryAnswer, SummaryQuery
from beamloop.model.insights import Plots, Summary


def add_display_routes(routes: Routes, services: Services) -> None:
    feed, cluster = services.feed, services.cluster

    @routes.get("/instrument", Instrument)
    async def instrument() -> Response:
        """The frame rate, and the knobs with their limits."""
        knobs = {name: knob.limits for name, knob in cluster.instrument.knobs.items()}
        manual = [name for name, knob in cluster.instrument.knobs.items() if knob.manual]
        return as_json(Instrument(cluster.detector.rate_hz, knobs, manual))

    @routes.get("/cards", list[Card])
    async def cards(since: Count = 0) -> Response:
        """The steady epochs whose version is above `since`, each with its verdict in words."""
        results = sorted((await feed.epochs()).items())
        return as_json(
            [Card(it, headline(it)) for _, it in results if it.kind == "steady" and it.version > since]
        )

    @routes.get("/cards/{n}/against/{other}", Card)
    async def card_against(n: Number, other: Number) -> Response:
        """One epoch judged against another, with that verdict in words."""
        result = await compared(services, n, other)
        return as_json(Card(result, headline(result)))

    @routes.get("/timeline", list[Stretch])
    async def recent_seconds(seconds: Annotated[int, Query(ge=1, le=3600)] = 300) -> Response:
        """Coverage, hit rate and yield for each of the last seconds of beam."""
        return as_json(timeline(await feed.epochs(), feed.windows, cluster.detector.rate_hz, seconds))


def add_insight_routes(routes: Routes, services: Services) -> None:
    recent, hits = Recent(), Hits(services)

    async def shared(key: tuple[object, ...], epoch: int, make: Callable[[], Awaitable[object]]) -> Response:
        async def encoded() -> bytes:
            return msgspec.json.encode(await make())

        await known_epoch(services, epoch)
        return as_json(msgspec.Raw(await recent.get((epoch, *key), encoded)))

    @routes.get("/epochs/{n}/summary", Summary)
    async def summary(n: Number, target_indexed: Count = 10_000) -> Response:
        """Lost time, the unit cell, the best epoch so far, and the beam time still needed to reach a target."""

        async def make() -> Summary:
            return (await services.ask_ledger(SummaryQuery(n, target_indexed), SummaryAnswer)).summary

        return await shared(("summary", target_indexed), n, make)

    @routes.get("/epochs/{n}/plots", Plots)
    async def plots(n: Number) -> Response:
        """The virtual powder pattern, radial profile, peakogram and unit-cell histograms."""

        async def make() -> Plots:
            return (await services.ask_ledger(PlotsQuery(n), PlotsAnswer)).plots

        return await shared(("plots",), n, make)

    @routes.get("/epochs/{n}/hit", HitPicture)
    async def latest_hit(n: Number) -> Response:
        """The latest hit as an image, with its peaks and predicted spots."""
        return await shared(("hit",), n, lambda: hits.latest(n))
