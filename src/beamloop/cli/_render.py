"""Results as they look in a terminal. Colour is never the only signal, and names are never read as markup."""

import re
from collections.abc import Sequence

from msgspec import UNSET
from msgspec.structs import astuple, replace
from rich import box
from rich.cells import cell_len
from rich.console import Console, ConsoleOptions, Group, RenderableType, RenderResult
from rich.panel import Panel
from rich.segment import Segment
from rich.table import Column, Table
from rich.text import Text

from beamloop.api.wording.wording import (
    INDEXED_AT,
    SYMBOLS,
    basis_text,
    centre_is_silent,
    change_text,
    clock_time,
    headline,
    indexed_rate_text,
    indexing_text,
    knob_value,
    metrics,
    mixes_versions,
    percent,
    position_text,
    step_news,
    yield_is_stale,
)
from beamloop.cli import _user_metrics
from beamloop.cli._tags import tag_line, tag_view
from beamloop.model.results import EARLIER, Coverage, Result
from beamloop.model.user_metrics import UserMetric

COLOURS = {
    "better": "green",
    "worse": "red",
    "same": "blue",
    "mixed": "yellow",
    "undecided": "default",
    "moving": "cyan",
}
FIGURES = ("mean yield", "resol.", "hit rate", "idx rate", "frames")
BOTH_INTERVALS_WIDTH = 94  # In less, only the interval of the change is shown.


def show(view: RenderableType) -> None:
    console = Console()
    if not console.is_terminal:
        console.width = 140
    console.print(view, crop=False)


def printable(text: str) -> str:
    return re.sub(r"[\x00-\x1f\x7f-\x9f]", "?", text)


def plain(text: str, style: str = "") -> Text:
    return Text(printable(text), style)


def result_view(result: Result, against: Result | None, own: Sequence[UserMetric] = ()) -> RenderableType:
    tone, title, detail, of_trial, so_far = astuple(headline(result))
    against = None if of_trial else against
    stale = is_stale(result)
    parts: list[RenderableType] = []
    if stale:
        counted = result.edge.coverage.included
        why = f"the newest data is {result.edge.age_s:.0f} s old" if counted else "no frames have arrived"
        parts.append(Text(f" STALE: {why} ", "bold white on red"))
    elif yield_is_stale(result):
        why = f"no hit of the last {result.remote.age_s:.0f} s has been indexed"
        parts.append(Text(f" YIELD IS STALE: {why} ", "bold black on yellow"))
    elif centre_is_silent(result):
        why = f"it has indexed no hit of the last {result.remote.age_s:.0f} s"
        parts.append(Text(f" COMPUTE CENTRE SILENT: {why} ", "bold black on yellow"))
    parts.append(Text.assemble((f"{SYMBOLS[tone]} {title.upper()}", f"bold {COLOURS[tone]}"), "   ", detail))
    parts += [Text(so_far, "italic")] * bool(so_far)
    if result.verdict.detail and not of_trial:
        parts.append(plain(result.verdict.detail))
    if against is not None:
        parts.append(plain(f"against epoch {against.epoch}: {change_text(against.setting, result.setting)}"))
        parts += [Text(basis_text(result), "dim")] * bool(result.verdict.frames)
    parts.append(_MetricTable(result, against))
    if lines := _user_metrics.lines(own, result, against):
        parts += [*(plain(line, "yellow" * line.startswith("!")) for line in lines), ""]
    if rate := indexed_rate_text(result):
        parts.append(Text(f" now      {rate}"))
    parts.append(_coverage_table(result))
    if result.cell:
        parts.append(Text(f" cell     {result.cell}"))
    if result.advice and result.advice.geometry:
        parts.append(plain(f" {result.advice.summary}", "dim"))
    if indexing := indexing_text(result):
        parts.append(Text(f" indexing {indexing}"))
    if result.tags:
        parts.append(tag_view(result, COLOURS))
    parts += [Text(f"* {news}", "bold yellow") for news in step_news(result)]
    since = "" if result.began_unix_s is None else f" since {clock_time(result.began_unix_s)}"
    for warning in result.warnings:
        has_passed = warning.startswith(f"{EARLIER}:")
        parts.append(plain(f" {warning}", "dim") if has_passed else plain(f"! {warning}", "bold yellow"))
    age = "stale" if stale else f"{result.edge.age_s:.2f} s old" if result.state == "open" else result.state
    return Panel(
        Group(*parts),
        title=plain(f"epoch {result.epoch}{since}  {position_text(result)}"),
        title_align="left",
        subtitle=age,
        subtitle_align="right",
        border_style="red" if stale else COLOURS[tone],
        width=100,
    )


class EpochTable:
    """Padded by hand, since rich's own table takes a second over the epochs of a whole shift."""

    def __init__(self, results: Sequence[Result], own: Sequence[UserMetric] = ()) -> None:
        self._results, self._own = results, own

    def __rich_console__(self, console: Console, options: ConsoleOptions) -> RenderResult:
        knobs = list(dict.fromkeys(knob for result in self._results for knob in result.setting))
        rows = [
            [
                "epoch",
                "began",
                *map(printable, knobs),
                *(it.name for it in self._own),
                *FIGURES,
                "verdict at the move",
                "state",
            ]
        ]
        rows += [_epoch_cells(result, knobs, self._own) for result in self._results]
        widths = {place: max(map(cell_len, column)) for place, column in enumerate(zip(*rows, strict=True))}
        verdict = len(widths) - 2
        if all(result.began_unix_s is None for result in self._results):
            del widths[1]
        for place in range(verdict - 1, verdict - 4, -1):  # A narrow terminal loses the lesser figures first.
            if sum(widths.values()) + 2 * (len(widths) - 1) > options.max_width:
                del widths[place]
        looks = [
            "bold",
            *(COLOURS[headline(it).tone] if it.kind == "steady" else "dim" for it in self._results),
        ]
        for cells, look in zip(rows, looks, strict=True):
            gaps = {place: " " * (width - cell_len(cells[place])) for place, width in widths.items()}
            padded = (gap + cells[at] if at < verdict else cells[at] + gap for at, gap in gaps.items())
            yield Segment("  ".join(padded).rstrip(), console.get_style(look))
            yield Segment.line()


def _epoch_cells(result: Result, knobs: list[str], own: Sequence[UserMetric]) -> list[str]:
    tone, title, *_ = astuple(headline(result))
    return [
        str(result.epoch),
        clock_time(result.began_unix_s),
        *(
            printable(knob_value(result.setting.get(knob))) if result.kind == "steady" else ""
            for knob in knobs
        ),
        *(_user_metrics.marked(it.epochs.get(result.epoch)) if result.kind == "steady" else "" for it in own),
        *(metric.value if result.kind == "steady" else "" for metric in metrics(result)),
        f"{result.edge.coverage.included:,}",
        f"{SYMBOLS[tone]} {title}",
        ("STALE" if is_stale(result) else result.state)
        + ", hutch" * (result.indexer == "hutch")
        + f", version {result.indexing.version}" * (result.indexing.version > 0)
        + ", indexing again" * (result.indexing.next_version is not None),
    ]


def result_line(result: Result, own: Sequence[UserMetric] = ()) -> Text:
    """For logs and pipes, where nothing can be redrawn."""
    tone, title, detail, of_trial, so_far = astuple(headline(result))
    judged = result.verdict.against is not None and not of_trial
    values = ", ".join(f"{m.name} {m.value}{f' ({m.call})' * judged}" for m in metrics(result) if m.interval)
    coverage = result.edge.coverage
    stale = "STALE " * is_stale(result) + "YIELD IS STALE " * yield_is_stale(result)
    parts = [
        f"{stale}epoch {result.epoch} {SYMBOLS[tone]} {title}{detail and f' ({detail})'}",
        *filter(None, [so_far]),
        position_text(result),
        values or "no rates yet",
        *filter(None, [indexed_rate_text(result)]),
        *[INDEXED_AT["hutch"]] * (result.indexer == "hutch"),
        f"{coverage.included:,} of {coverage.captured:,} frames",
        *map(str.strip, _user_metrics.lines(own, result, None)),
        *map(tag_line, result.tags),
        *filter(None, [result.verdict.detail * (not of_trial)]),
        *(f"* {news}" for news in step_news(result)),
    ]
    return plain(" | ".join(parts))


def is_stale(result: Result) -> bool:
    return result.edge.stale and result.state == "open"


class _MetricTable:
    def __init__(self, result: Result, against: Result | None) -> None:
        self._result, self._against = result, against

    def __rich_console__(self, console: Console, options: ConsoleOptions) -> RenderResult:
        result, against = self._result, self._against
        now = metrics(result)
        columns: list[tuple[Column, Sequence[RenderableType]]] = [(Column(), [it.name for it in now])]
        if against:
            earlier, mixed = (
                metrics(replace(against, indexer=result.indexer)),
                mixes_versions(result, against),
            )
            before = ["pending" if mixed and it.name != "hit rate" else it.value for it in earlier]
            columns.append((Column(f"mean of\nepoch {against.epoch}", justify="right"), before))
        columns.append(
            (
                Column(f"mean of\nepoch {result.epoch}", justify="right", style="bold"),
                [it.value for it in now],
            )
        )
        if not against or options.max_width >= BOTH_INTERVALS_WIDTH:
            columns.append((Column("interval", style="dim", min_width=16), [it.range for it in now]))
        if against:
            calls = [Text(f"{SYMBOLS[it.call]} {it.call}", COLOURS[it.call]) for it in now]
            columns += [
                (Column("verdict\nat the move"), calls),
                (Column("change\nat the move", style="dim"), [it.factor for it in now]),
            ]
        table = Table(*(column for column, _ in columns), box=box.SIMPLE_HEAD, pad_edge=False)
        for row in zip(*(cells for _, cells in columns), strict=True):
            table.add_row(*row)
        yield table


def _coverage_table(result: Result) -> Table:
    edge, remote = result.edge, result.remote
    table = Table.grid(padding=(0, 2))
    table.add_row(" counted", _counts(edge.coverage), f"{edge.hits:,} hits, {edge.missing:,} frames missing")
    table.add_row(
        " analysed",
        _counts(remote.coverage),
        f"{remote.indexed:,} of {remote.hits_refined:,} hits indexed",
    )
    table.add_row(
        " to come", f"{remote.hits_pending:,} hits under way, {remote.hits_shed:,} put off until later"
    )
    if (near := edge.near_misses) is not UNSET and (near.kept or near.not_kept):
        table.add_row(" near miss", f"{near.kept:,} frames kept", f"{near.not_kept:,} not kept")
    if hutch := result.hutch:
        shown = ", which the figures above rest on" * (result.indexer == "hutch")
        table.add_row(
            " beamline", f"{hutch.hits_sampled:,} hits sampled", f"{hutch.indexed:,} indexed{shown}"
        )
    return table


def _counts(coverage: Coverage) -> str:
    share = "" if coverage.fraction is None else f" ({percent(coverage.fraction)})"
    return f"{coverage.included:,} of {coverage.captured:,} frames{share}"
