"""A result's tags as they look in a terminal."""

from collections.abc import Mapping, Sequence

from msgspec.structs import replace
from rich import box
from rich.console import Group, RenderableType
from rich.table import Column, Table
from rich.text import Text

from beamloop.api.wording.tag_wording import tag_counts_text, tag_metrics
from beamloop.api.wording.wording import METRIC_NAMES, SYMBOLS, Metric
from beamloop.errors import InputError
from beamloop.model.results import Result, TagResult
from beamloop.model.tags import MOST_JUDGED_TAGS, UNTAGGED


def tag_view(result: Result, colours: Mapping[str, str]) -> RenderableType:
    """For each tag its figures, what the move did to them, and how they stand to the first tag's."""

    def calls(metrics: list[Metric]) -> list[Text]:
        return [
            Text(f"{SYMBOLS[it.call]} {f'x{it.change.value:.2f}' if it.change else ''}", colours[it.call])
            for it in metrics
        ]

    are_judged = sum(it.name != UNTAGGED for it in result.tags) <= MOST_JUDGED_TAGS
    columns = (Column(name, justify="right") for name in METRIC_NAMES.values())
    table = Table("tag", "", *columns, box=box.SIMPLE_HEAD, pad_edge=False, show_edge=False)
    for tag in result.tags if result.kind == "steady" and are_judged else ():
        moved = tag_metrics(tag, tag.verdict)
        table.add_row(Text(tag.name, "bold"), "", *(Text(it.value, "bold") for it in moved))
        if tag.verdict.against is not None:
            table.add_row("", f"against epoch {tag.verdict.against}, at the move", *calls(moved))
        if tag.contrast:
            table.add_row("", Text(f"against {tag.contrast.against}"), *calls(tag_metrics(tag, tag.contrast)))
    counts = Table.grid(padding=(0, 2))
    for tag in result.tags:
        counts.add_row(Text(f" {tag.name}"), tag_counts_text(tag))
    return Group("", table, "", counts) if table.rows else Group("", counts)


def narrowed_to(name: str, results: Sequence[Result]) -> list[Result]:
    """For a table of epochs: those that have this tag, with its frames, figures and verdict in place of their own."""
    narrowed = []
    for result in results:
        for tag in (it for it in result.tags if it.name == name):
            figures = {key: getattr(tag, key) for key in ("index_rate", "yield_", "resolution_a")}
            coverage = replace(result.edge.coverage, included=tag.included)
            edge = replace(result.edge, coverage=coverage, hit_rate=tag.hit_rate)
            remote = replace(result.remote, **figures)
            hutch = result.hutch and replace(result.hutch, **figures)
            narrowed.append(
                replace(result, edge=edge, remote=remote, hutch=hutch, verdict=tag.verdict, cause="")
            )
    if not narrowed:
        names = ", ".join(dict.fromkeys(tag.name for it in results for tag in it.tags)) or "none"
        raise InputError(f"No epoch has the tag {name!r}. They have: {names}.")
    return narrowed


def tag_line(tag: TagResult) -> str:
    judged, metrics = tag.verdict.against is not None, tag_metrics(tag, tag.verdict)
    values = ", ".join(f"{it.name} {it.value}{f' ({it.call})' * judged}" for it in metrics if it.interval)
    return f"tag {tag.name}: {values or 'no rates yet'}"
