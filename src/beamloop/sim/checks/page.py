"""A drill's report as one page that needs no network."""

from collections.abc import Callable
from html import escape

import numpy as np

from beamloop.sim.checks.check import Check
from beamloop.sim.checks.record import Json, Record

_WIDTH, _HEIGHT = 900, 140
_STYLE = """
body { font: 15px system-ui, sans-serif; max-width: 60rem; margin: 2rem auto; padding: 0 1rem }
td { padding: .15rem .6rem; vertical-align: top; border-top: 1px solid #ddd } table { border-collapse: collapse }
.failed { background: #fdd; font-weight: bold } .not { color: #666 } svg { width: 100%; background: #fafafa }
polyline { fill: none; stroke: #05a } .truth { stroke: #bbb } rect { fill: #f90; opacity: .2 } text { font-size: 12px }
"""
Points = list[tuple[float, float]]


def render_page(name: str, checks: list[Check], figures: dict[str, float], record: Record) -> str:
    failed = sum(check.status == "failed" for check in checks)
    check_rows = (
        f"<tr class='{check.status}'><td>{check.status}<td>{escape(check.name)}<td>{escape(check.detail)}"
        for check in sorted(checks, key=lambda check: check.status != "failed")
    )
    figure_rows = (f"<tr><td>{label.replace('_', ' ')}<td>{value:.6g}" for label, value in figures.items())
    return (
        f"<!doctype html><meta charset=utf-8><title>{escape(name)}</title><style>{_STYLE}</style>"
        f"<h1>Drill {escape(name)}: {f'{failed} failed' if failed else 'passed'}</h1>"
        f"<table>{''.join(check_rows)}</table><h2>Figures</h2><table>{''.join(figure_rows)}</table>"
        f"<h2>What one viewer saw</h2><p>Faults are shaded. The truth is grey.{''.join(_plots(record))}"
    )


def _plots(record: Record) -> list[str]:
    lines = record.current(next(iter(record.by_viewer))) if record.results else []

    def seen(value: Callable[[Json], float | None]) -> Points:
        return [(line["t"], y) for line in lines if (y := value(line["result"])) is not None]

    pieces = np.array_split(record.truth, max(1, min(len(record.truth), int(record.end_t * 4))))
    true_hit_rate = [
        (float(piece["t"][-1]), float((piece["crystals"] > 0).mean())) for piece in pieces if len(piece)
    ]
    return [
        _plot(
            "Hit rate",
            record,
            seen(lambda result: (result["edge"]["hit_rate"] or {}).get("value")),
            true_hit_rate,
        ),
        _plot("Yield", record, seen(lambda result: (result["remote"]["yield"] or {}).get("value")), []),
        _plot(
            "Hits shed in the current epoch", record, seen(lambda result: result["remote"]["hits_shed"]), []
        ),
        _plot(
            "Age of the edge metrics, s", record, seen(lambda result: min(result["edge"]["age_s"], 5.0)), []
        ),
    ]


def _plot(title: str, record: Record, seen: Points, truth: Points) -> str:
    end_t = record.end_t or 1.0
    top = max((y for t, y in seen + truth if t <= end_t), default=0.0) or 1.0

    def line(points: Points, style: str) -> str:
        path = " ".join(
            f"{t / end_t * _WIDTH:.1f},{_HEIGHT - y / top * (_HEIGHT - 16):.1f}"
            for t, y in points
            if t <= end_t
        )
        return f"<polyline class='{style}' points='{path}'/>"

    shades = (
        f"<rect x='{fault['t'] / end_t * _WIDTH:.1f}' height='{_HEIGHT}' "
        f"width='{max(2.0, ((fault['until_t'] or end_t) - fault['t']) / end_t * _WIDTH):.1f}'/>"
        for fault in record.faults
    )
    return (
        f"<h3>{title}</h3><svg viewBox='0 0 {_WIDTH} {_HEIGHT + 16}'>{''.join(shades)}{line(truth, 'truth')}"
        f"{line(seen, 'seen')}<text y='12'>{top:.3g}</text><text y='{_HEIGHT + 13}'>0</text>"
        f"<text x='{_WIDTH}' y='{_HEIGHT + 13}' text-anchor='end'>{end_t:.0f} s</text></svg>"
    )
