"""Results as they look in a terminal. Colour is never the only signal, and names are never read as markup."""

import re
from collections.abc import Sequence

from msgspec.structs import astuple
from rich import box
from rich.console import Console, Group, RenderableType
from rich.panel import Panel
from rich.table import Table
from rich.text import Text

from beamloop.api.documents import NodeReport
from beamloop.api.wording import SYMBOLS, change_text, headline, metrics, percent, setting_text
from beamloop.model.results import Coverage, Result

COLOURS = {
    "better": "green",
    "worse": "red",
    "same": "blue",
    "mixed": "yellow",
    "undecided": "default",
    "moving": "cyan",
}


def show(view: RenderableType) -> None:
    console = Console()
    if not console.is_terminal:
        console.width = 140
    console.print(view)


def plain(text: str, style: str = "") -> Text:
    return Text(re.sub(r"[\x00-\x1f\x7f-\x9f]", "?", text), style)


def result_view(result: Result, against: Result | None) -> RenderableType:
    tone, title, detail = astuple(headline(result))
    stale = is_stale(result)
    parts: list[RenderableType] = []
    if stale:
        counted = result.edge.coverage.included
        why = f"the newest data is {result.edge.age_s:.0f} s old" if counted else "no frames have arrived"
        parts.append(Text(f" STALE: {why} ", "bold white on red"))
    parts.append(Text.assemble((f"{SYMBOLS[tone]} {title.upper()}", f"bold {COLOURS[tone]}"), "   ", detail))
    if against is not None:
        parts.append(plain(f"against epoch {against.epoch}: {change_text(against.setting, result.setting)}"))
    parts += [_metric_table(result, against), _coverage_table(result)]
    parts += [plain(f"! {warning}", "bold yellow") for warning in result.warnings]
    age = "stale" if stale else f"{result.edge.age_s:.2f} s old" if result.state == "open" else result.state
    return Panel(
        Group(*parts),
        title=plain(f"epoch {result.epoch}  {setting_text(result.setting)}"),
        title_align="left",
        subtitle=age,
        subtitle_align="right",
        border_style="red" if stale else COLOURS[tone],
        width=100,
    )


def epoch_table(results: Sequence[Result]) -> Table:
    table = Table(box=box.SIMPLE_HEAD, pad_edge=False, collapse_padding=True, show_edge=False)
    table.add_column("epoch", justify="right")
    table.add_column("setting", overflow="fold")
    for name in ("frames", "yield", "resol.", "hit rate", "idx rate"):
        table.add_column(name, justify="right", no_wrap=True)
    table.add_column("verdict", no_wrap=True)
    table.add_column("state", no_wrap=True)
    for result in results:
        tone, title, _ = astuple(headline(result))
        steady = result.kind == "steady"
        table.add_row(
            str(result.epoch),
            plain(setting_text(result.setting)),
            f"{result.edge.coverage.included:,}",
            *(metric.value if steady else "" for metric in metrics(result)),
            Text(f"{SYMBOLS[tone]} {title}", COLOURS[tone]),
            "STALE" if is_stale(result) else result.state,
            style=None if steady else "dim",
        )
    return table


def result_line(result: Result) -> Text:
    """For logs and pipes, where nothing can be redrawn."""
    tone, title, detail = astuple(headline(result))
    values = ", ".join(f"{m.name} {m.value} ({m.call})" for m in metrics(result) if m.interval)
    coverage = result.edge.coverage
    parts = [
        f"{'STALE ' * is_stale(result)}epoch {result.epoch} {SYMBOLS[tone]} {title}{detail and f' ({detail})'}",
        setting_text(result.setting),
        values or "no rates yet",
        f"{coverage.included:,} of {coverage.captured:,} frames",
        *(f"! {warning}" for warning in result.warnings),
    ]
    return plain(" | ".join(parts))


def is_stale(result: Result) -> bool:
    return result.edge.stale and result.state == "open"


def _metric_table(result: Result, against: Result | None) -> Table:
    table = Table(box=box.SIMPLE_HEAD, pad_edge=False)
    table.add_column("")
    table.add_column(f"epoch {against.epoch}" if against else "", justify="right")
    table.add_column(f"epoch {result.epoch}", justify="right", style="bold")
    table.add_column("interval", style="dim", min_width=16)
    table.add_column("verdict" if against else "", no_wrap=True)
    table.add_column("change" if against else "", style="dim")
    for now, before in zip(metrics(result), metrics(against or result), strict=True):
        call = Text(f"{SYMBOLS[now.call]} {now.call}", COLOURS[now.call])
        table.add_row(
            now.name,
            before.value if against else "",
            now.value,
            now.range,
            call if against else "",
            now.factor,
        )
    return table


def _coverage_table(result: Result) -> Table:
    edge, remote = result.edge, result.remote
    table = Table.grid(padding=(0, 2))
    table.add_row(" counted", _counts(edge.coverage), f"{edge.hits:,} hits, {edge.missing:,} frames missing")
    table.add_row(
        " refined",
        _counts(remote.coverage),
        f"{remote.indexed:,} indexed, {remote.hits_pending:,} pending, {remote.hits_shed:,} shed",
    )
    return table


def _counts(coverage: Coverage) -> str:
    share = "" if coverage.fraction is None else f" ({percent(coverage.fraction)})"
    return f"{coverage.included:,} of {coverage.captured:,} frames{share}"


def node_view(nodes: Sequence[NodeReport]) -> RenderableType:
    lines = [
        Text(f"{sum(node.state in ('ready', 'standby') for node in nodes)} of {len(nodes)} nodes are well.")
    ]
    for state in ("silent", "starting"):
        if names := [node.name for node in nodes if node.state == state]:
            lines.append(plain(f"! {state}: {', '.join(names)}", "bold red"))
    lines += [plain(f"! {node.name}: {alarm}", "bold yellow") for node in nodes for alarm in node.alarms]
    return Group(*lines)
