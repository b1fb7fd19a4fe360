"""The routes behind the dashboard's tables and pictures."""

import sys
from collections.abc import Awaitable, Callable
from typing import Annotated

import msgspec
from fastapi import Query, Response

from beamloop.api import epoch_lists
from beamloop.api.documents import Card, HitPicture, Instrument, News, Point, Stretch
from beamloop.api.history import history, moments_of
from beamloop.api.hits import Hits
from beamloop.api.live.viewer import LiveViewer
from beamloop.api.recent import Recent
from beamloop.api.routes import Before, Count, Number, compared, known_epoch
from beamloop.api.schema import Routes, as_json, as_json_list
from beamloop.api.services import Services
from beamloop.api.timeline import timeline
from beamloop.api.wording.trial_wording import headline_in, mark_of
from beamloop.api.wording.wording import is_of_a_trial, step_words
from beamloop.config.detector import Thresholds
from beamloop.errors import InputError
from beamloop.ledger.publishing.published import decode_result
from beamloop.ledger.queries.messages import PlotsAnswer, PlotsQuery, SummaryAnswer, SummaryQuery
from beamloop.model.clock_time import unix_time_of
from beamloop.model.insights import Plots, Summary
from beamloop.model.results import Result
from beamloop.model.trials import trial_behind

UnixTime = Annotated[float, Query(ge=0, le=1e11)]


def _finite(limits: tuple[float, float] | None) -> tuple[float, float] | None:
    """JSON has no infinity, so the largest number stands for it."""
    return limits and (max(limits[0], -sys.float_info.max), min(limits[1], sys.float_info.max))


def add_display_routes(routes: Routes, services: Services) -> None:
    feed, cluster = services.feed, services.cluster

    async def card(result: Result, passing: bool = False) -> Card:
        trial = None
        if is_of_a_trial(result) and not passing:
            trial = await services.trial_store.recall(trial_behind(result.cause) or "")
        end_frame = result.first_frame + result.edge.coverage.captured
        ended_unix_s = unix_time_of(result.frame_times, end_frame, result.rate_hz or cluster.detector.rate_hz)
        news = [News(step.unix_s, step_words(step)) for step in result.jet_steps]
        return Card(result, headline_in(trial, result), ended_unix_s, news, passing, mark_of(trial))

    @routes.get("/instrument", Instrument)
    async def instrument() -> Response:
        """The frame rate, and the knobs with their limits."""
        knobs = {name: _finite(knob.limits) for name, knob in cluster.instrument.knobs.items()}
        manual = [name for name, knob in cluster.instrument.knobs.items() if knob.manual]
        tolerances = {name: knob.tolerance for name, knob in cluster.instrument.knobs.items()}
        lags_s = {name: knob.declared_lag_s for name, knob in cluster.instrument.knobs.items()}
        thresholds = {name: float(getattr(cluster.detector, name)) for name in Thresholds.__struct_fields__}
        return as_json(Instrument(cluster.detector.rate_hz, knobs, manual, tolerances, lags_s, thresholds))

    @routes.get("/cards", list[Card])
    async def cards(last: Count = 0, since: Count = 0, before: Before = None) -> Response:
        """The steady epochs' results, with their verdicts in words. See /epochs for the parameters."""

        async def cards_of(piece: dict[int, bytes]) -> list[Card]:
            results = [result for result in map(decode_result, piece.values()) if result.kind == "steady"]
            passing = await epoch_lists.passing(feed, [result.epoch for result in results])
            return [await card(result, result.epoch in passing) for result in results]

        return await as_json_list(
            await cards_of(piece) async for piece in epoch_lists.listed(feed, last, since, before)
        )

    @routes.get("/cards/{n}/against/{other}", Card)
    async def card_against(n: Number, other: Number) -> Response:
        """One epoch judged against another, with that verdict in words."""
        return as_json(await card(await compared(services, n, other)))

    @routes.get("/timeline", list[Stretch])
    async def recent_seconds(seconds: Annotated[int, Query(ge=1, le=3600)] = 300) -> Response:
        """Coverage, hit rate and yield for each of the last seconds of beam."""
        results = await epoch_lists.of_the_last_seconds(feed, seconds, rate_hz := cluster.detector.rate_hz)
        return as_json(timeline(results, results.windows, rate_hz, seconds))

    @routes.get("/history", list[Point])
    async def rates_by_the_clock(from_unix_s: UnixTime, to_unix_s: UnixTime) -> Response:
        """Hit rate and yield between two clock times: each second of up to 15 minutes, and samples of more."""
        if to_unix_s < from_unix_s:
            raise InputError("to_unix_s lies before from_unix_s. Give the earlier time first.")
        results = await epoch_lists.begun_at(feed, moments_of(from_unix_s, to_unix_s))
        rate_hz, starts = cluster.detector.rate_hz, results.starts()
        return as_json(history(results, results.window_page, rate_hz, from_unix_s, to_unix_s, starts))


def add_insight_routes(routes: Routes, services: Services, live: LiveViewer) -> None:
    recent, hits = Recent(), Hits(services, live)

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
