"""The last minutes of beam, second by second, from the committed results and windows."""

import math
from collections.abc import Callable, Mapping, Sequence

from beamloop.api.documents import Second, Stretch
from beamloop.model.entries import Grid
from beamloop.model.results import Result, Window

LEAST_BEAM_S = 0.25  # A window with less, such as an epoch's last, would be drawn as a wild point.


def timeline(
    results: Mapping[int, Result],
    windows_of: Callable[[int, int], list[Window]],
    rate_hz: float,
    span_s: float,
) -> list[Stretch]:
    """The epochs of the last `span_s`. `windows_of` gives at least the last so many windows of an epoch.

    `rate_hz` is the cluster file's, by which windows are cut.
    """
    stretches = []
    end_s = 0.0
    for number in sorted(results, reverse=True):
        if end_s <= -span_s:
            break
        result = results[number]
        own_hz = result.rate_hz or rate_hz
        windows = windows_of(number, math.ceil(span_s * own_hz / Grid.at(rate_hz).window_frames))
        start_s = end_s - result.exposed_frames / own_hz
        seconds = [
            _second(window, at_s, rate_hz)
            for window in windows
            if (at_s := start_s + (_middle(window) - result.first_frame) / own_hz) > -span_s
        ]
        stretches.append(
            Stretch(
                number,
                result.kind,
                max(start_s, -span_s),
                end_s,
                seconds,
                result.edge.hit_rate,
                result.figures.yield_,
            )
        )
        end_s = start_s
    return stretches[::-1]


def _middle(window: Window) -> float:
    return (window.first_frame + window.end_frame) / 2


def _second(window: Window, at_s: float, rate_hz: float) -> Second:
    return Second(at_s, window.edge.fraction or 0.0, window.remote.fraction or 0.0, *rates([window], rate_hz))


def rates(windows: Sequence[Window], rate_hz: float) -> tuple[float | None, float | None]:
    """The hit rate and the yield of these windows' frames with beam, where their counts give one."""
    with_beam = sum(window.edge.included - window.lost_frames + window.no_jet for window in windows)
    hits, refined, indexed = (sum(it[name] for it in windows) for name in ("hits", "hits_refined", "indexed"))
    if with_beam < LEAST_BEAM_S * rate_hz:
        return None, None
    hit_rate = hits / with_beam
    return hit_rate, hit_rate * indexed / refined if refined else None if hits else 0.0
