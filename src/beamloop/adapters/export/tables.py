"""The table of epochs as CSV, and the shift report as one HTML page. Names and notes stay text in both."""

import csv
from collections.abc import Iterator, Mapping, Sequence
from contextlib import suppress
from html import escape
from pathlib import Path

from beamloop.adapters.export.logbook import logbook_html
from beamloop.api.logbook.entries import Entry
from beamloop.api.wording import wording
from beamloop.api.wording.tag_wording import tag_intervals
from beamloop.api.wording.tune_wording import tune_totals
from beamloop.model.epochs import Epoch
from beamloop.model.results import Interval, Result, TagResult, Verdict
from beamloop.model.trials import passing_epochs

Cells = list[tuple[str, object]]

_STYLE = """
body { font: 15px/1.45 system-ui, sans-serif; margin: 2em auto; max-width: 78em; padding: 0 1em; color: #1b1f24 }
table { border-collapse: collapse; width: 100% }
th, td { padding: .35em .6em; border-bottom: 1px solid #d8dce1; text-align: left; vertical-align: top }
.number { text-align: right; white-space: nowrap; font-variant-numeric: tabular-nums }
small { color: #59636e; display: block }
.better { color: #116329 } .worse { color: #a40e26 } .mixed, .warning { color: #7d4e00 }
svg { width: 11em; height: 1.2em } rect { fill: #9ec5ee } line { stroke: #0a3d75; stroke-width: 2 }
"""


def write_csv(
    results: Sequence[Result], rate_hz: float, path: Path, unpublished: Sequence[Epoch] = ()
) -> None:
    settings = [*(it.setting for it in results), *(it.setting for it in unpublished)]
    knobs = list(dict.fromkeys(knob for setting in settings for knob in setting))
    rows = {result.epoch: _cells(result, rate_hz, knobs) for result in results}
    rows |= {epoch.number: _unpublished_cells(epoch, knobs) for epoch in unpublished}
    _write_rows([rows[number] for number in sorted(rows)], path)


def read_csv(path: Path) -> list[dict[str, str]]:
    """No rows, if it cannot be read."""
    with suppress(OSError, csv.Error), path.open(encoding="utf-8-sig", errors="replace", newline="") as file:
        return list(csv.DictReader(file, restval=""))
    return []


def counts_more(
    rows: Sequence[Mapping[str, str]], epochs: Sequence[Epoch], results: Mapping[int, Result]
) -> bool:
    """Whether an earlier table is further with one of these epochs than its result is, as after a lost store."""
    by_epoch = {(row.get("epoch"), row.get("run")): row for row in rows}
    for epoch in epochs:
        row = by_epoch.get((str(epoch.number), str(epoch.run)), {})
        cells = (row.get(name, "") for name in ("included", "indexing_version", "hits_refined"))
        included, version, refined = (int(it) if it.isdecimal() else 0 for it in cells)
        if not (result := results.get(epoch.number)):
            if included:
                return True
        elif included > result.edge.coverage.included or (
            result.state != "final"
            and (version, refined) > (result.indexing.version, result.remote.hits_refined)
        ):
            return True
    return False


def _unpublished_cells(epoch: Epoch, knobs: list[str]) -> Cells:
    """As many of the first columns as the epoch map alone can fill."""
    cells: Cells = [
        ("epoch", epoch.number),
        ("run", epoch.run),
        ("kind", epoch.kind),
        ("state", "unpublished"),
    ]
    cells += [
        ("first_frame", epoch.first_frame),
        ("end_frame", epoch.end_frame),
        ("began", None),
        ("seconds", None),
    ]
    return cells + [(knob, epoch.setting.get(knob)) for knob in knobs]


def _seconds(result: Result, declared_hz: float) -> float:
    return result.exposed_frames / (result.rate_hz or declared_hz)


def _cells(result: Result, rate_hz: float, knobs: list[str]) -> Cells:
    edge, remote = result.edge, result.remote
    cells: Cells = [
        *((name, result[name]) for name in ("epoch", "run", "kind", "state", "first_frame", "end_frame")),
        ("began", result.began_unix_s and wording.clock_time(result.began_unix_s, "%Y-%m-%dT%H:%M:%S%z")),
        ("seconds", round(_seconds(result, rate_hz), 3)),
        *((knob, result.setting.get(knob)) for knob in knobs),
        ("captured", edge.coverage.captured),
        ("included", edge.coverage.included),
        ("missing", edge.missing),
        ("hits", edge.hits),
        *((name, remote[name]) for name in ("hits_refined", "indexed")),
        ("against", result.verdict.against),
    ]
    cells += _metric_cells(wording.intervals(result), result.verdict)
    cells += [("warnings", " | ".join(result.warnings)), ("indexer", result.indexer)]
    return [*cells, ("indexing_version", result.indexing.version)]


def write_tags_csv(results: Sequence[Result], path: Path) -> None:
    _write_rows([_tag_cells(result, tag) for result in results for tag in result.tags], path)


def _tag_cells(result: Result, tag: TagResult) -> Cells:
    counts = "captured", "included", "least_coverage", "hits", "hits_refined", "indexed"
    cells: Cells = [("epoch", result.epoch), ("kind", result.kind), ("tag", tag.name)]
    cells += [*((name, tag[name]) for name in counts), ("against", tag.verdict.against)]
    cells += _metric_cells(tag_intervals(tag), tag.verdict)
    cells.append(("against_tag", tag.contrast and tag.contrast.against))
    for metric in wording.METRIC_NAMES:
        cells += _interval_cells(f"{metric}_ratio", tag.contrast.ratio.get(metric) if tag.contrast else None)
    return cells


def _metric_cells(intervals: Mapping[str, Interval | None], verdict: Verdict) -> Cells:
    cells: Cells = []
    for metric, interval in intervals.items():
        cells += _interval_cells("resolution_a" if metric == "resolution" else metric, interval)
        cells.append((f"{metric}_verdict", verdict[metric]))
    return cells


def _interval_cells(name: str, interval: Interval | None) -> Cells:
    parts = ("", "value"), ("_low", "low"), ("_high", "high")
    return [(name + suffix, round(interval[part], 6) if interval else None) for suffix, part in parts]


def _write_rows(rows: Sequence[Cells], path: Path) -> None:
    with path.open("w", encoding="utf-8", newline="") as file:
        writer = csv.writer(file)
        names = [_inert(name) for name, _ in max(rows, key=len, default=[])]
        writer.writerows([names] * bool(names))
        writer.writerows(
            [_inert(value) for _, value in cells] + [None] * (len(names) - len(cells)) for cells in rows
        )


def _inert(value: object) -> object:
    """A spreadsheet would run text that looks like a formula."""
    risky = isinstance(value, str) and value.lstrip().startswith(("=", "+", "-", "@"))
    return f"'{value}" if risky else value


def write_report(
    results: Sequence[Result],
    rate_hz: float,
    path: Path,
    unpublished: Sequence[Epoch] = (),
    logbook: Sequence[Entry] | None = (),
) -> None:
    steady = [result for result in results if result.kind == "steady" and result.edge.coverage.captured]
    captured = sum(result.exposed_frames for result in results)
    minutes = sum(_seconds(result, rate_hz) for result in results) / 60
    moving = captured - sum(result.exposed_frames for result in steady)
    passing = passing_epochs({result.epoch: result.cause for result in results})
    steady = [result for result in steady if result.epoch not in passing]
    hits, refined = sum(r.edge.hits for r in results), sum(r.remote.hits_refined for r in results)
    facts = [
        f"{captured:,} frames in {minutes:.1f} minutes of beam, at {len(steady)} settings.",
        f"{sum(r.edge.coverage.included for r in results):,} are saved and counted, "
        f"{sum(r.edge.missing for r in results):,} are missing, and {moving:,} were taken during changes.",
        f"{hits:,} hits; {refined:,} have been through the indexer, "
        f"and {sum(r.remote.indexed for r in results):,} of those were indexed.",
    ]
    if times := [result.began_unix_s for result in results if result.began_unix_s is not None]:
        first, last = (wording.clock_time(unix_s, "%Y-%m-%d %H:%M %Z") for unix_s in (times[0], times[-1]))
        facts.append(f"The first epoch began at {first}, and the last at {last}.")
    if unpublished:
        numbers = ", ".join(str(epoch.number) for epoch in unpublished)
        facts.append(
            f"No ledger has published a result of these epochs, so this report leaves them out: {numbers}."
        )
    facts += _best_settings(results)
    tunes = tune_totals(results)
    top = max((result.figures.yield_.high for result in steady if result.figures.yield_), default=0) or 1
    titles = (
        "Epoch",
        "Began",
        "Setting",
        "Frames",
        "",
        "Yield",
        "Resolution",
        "Hit rate",
        "Indexing rate",
        "Verdict",
    )
    page = [
        '<!doctype html><html lang="en"><meta charset="utf-8"><title>Shift report</title>',
        f"<style>{_STYLE}</style><h1>Shift report</h1>",
        *(f"<p>{escape(fact)}</p>" for fact in facts),
        "<table><tr>"
        + "".join(f"<th{' class=number' * (3 <= i < 9)}>{t}</th>" for i, t in enumerate(titles))
        + "</tr>",
        *(_report_row(result, top, tunes.get(result.epoch, "")) for result in steady),
        "</table><p><small>Yield is indexed frames for each frame with beam. The small figures are intervals, "
        f"and each verdict is against the epoch named under it. {wording.FIGURES_AND_VERDICTS}</small></p>",
        *logbook_html(logbook),
        "</html>",
    ]
    path.write_text("\n".join(page), encoding="utf-8")


def _best_settings(results: Sequence[Result]) -> Iterator[str]:
    """One for each sample, as the ledger last named it. That may have been in an epoch without frames."""
    steady = [result for result in results if result.kind == "steady"]
    by_number = {result.epoch: result for result in steady}
    named = {(r.setting.get("sample"), r.cell): r.best_epoch for r in steady if r.best_epoch is not None}
    for number in named.values():
        if (best := by_number.get(number)) and (interval := best.figures.yield_):
            yield (
                f"The best setting is that of epoch {number} ({wording.setting_text(best.setting)}), with a yield of "
                f"{wording.percent(interval.value)}, and at least {wording.percent(interval.low)}."
            )


def _report_row(result: Result, top: float, tune: str) -> str:
    headline, coverage, bar = wording.headline(result), result.edge.coverage, ""
    if interval := result.figures.yield_:
        low, value, high = (100 * number / top for number in (interval.low, interval.value, interval.high))
        bar = (
            f'<svg><rect x="{low:.1f}%" width="{high - low:.1f}%" y="25%" height="50%"/>'
            f'<line x1="{value:.1f}%" x2="{value:.1f}%" y1="0" y2="100%"/></svg>'
        )
    against = result.verdict.against
    notes = f"<small>against {against}: {escape(headline.detail)}</small>" if against is not None else ""
    notes = f"<small>{tune}</small>" if tune else notes
    notes += "".join(f"<small class=warning>{news}</small>" for news in wording.step_news(result))
    notes += "".join(f"<small class=warning>! {escape(warning)}</small>" for warning in result.warnings)
    indexing = wording.indexing_text(result)
    return (
        f"<tr><td>{result.epoch}<small>{result.state}{indexing and f', indexing {indexing}'}</small></td>"
        f"<td>{wording.clock_time(result.began_unix_s)}</td>"
        f"<td>{escape(wording.setting_text(result.setting))}</td>"
        f"<td class=number>{coverage.included:,}<small>of {coverage.captured:,}</small></td><td>{bar}</td>"
        + "".join(f"<td class=number>{m.value}<small>{m.range}</small></td>" for m in wording.metrics(result))
        + f"<td class={headline.tone}>{wording.SYMBOLS[headline.tone]} {escape(headline.title)}{notes}</td></tr>"
    )
