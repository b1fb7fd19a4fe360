"""The pages of the generated reference. Each function yields the paragraphs of one page, in Markdown."""

import inspect
from collections.abc import Callable, Iterator, Mapping
from pathlib import Path
from typing import Any
from unittest.mock import Mock

import typer.main

from beamloop.api.app import make_app
from beamloop.api.client.client import Client
from beamloop.api.conditions.catalogue import KINDS
from beamloop.api.shots import ShotRoutes
from beamloop.cli._fields import describe, table
from beamloop.cli.main import make_command
from beamloop.config.cluster import Cluster, Node
from beamloop.config.detector import DetectorConfig
from beamloop.config.indexing import IndexingConfig
from beamloop.config.instrument import InstrumentConfig, KnobConfig, StoreConfig
from beamloop.config.metrics import MetricConfig
from beamloop.config.tags import TagsConfig
from beamloop.config.verdicts import VerdictConfig
from beamloop.model import results
from beamloop.model.commands import Command, Decision, Reply
from beamloop.model.completeness import Aim, Completeness, Prediction, Shell
from beamloop.model.exclusions import LeaveOut
from beamloop.model.glimpse import Glimpse
from beamloop.model.indexing import Reindex
from beamloop.model.insights import Summary
from beamloop.model.quality import Difference, MergedShell, MergeReport, Quality
from beamloop.model.trials import Trial, TrialRequest, TuneCurve, TuneMove, Tuning
from beamloop.model.user_metrics import EpochMean, Mean, UserMetric
from beamloop.sim import scenario

WRITE_COMMAND = "beamloop reference --write docs/reference/generated"

CLUSTER_TABLES: dict[type, str] = {
    Cluster: "Top level",
    DetectorConfig: "Detector",
    InstrumentConfig: "Instrument",
    KnobConfig: "Knobs",
    IndexingConfig: "Indexing",
    Node: "Nodes",
    StoreConfig: "Store",
    VerdictConfig: "Verdicts",
    TagsConfig: "Tags",
    MetricConfig: "Metrics",
}
DRILL_TABLES = (
    scenario.Scenario, scenario.Detector, scenario.Train, scenario.Nodes, scenario.Traffic, scenario.Link,
    scenario.Instrument, scenario.Limits, scenario.Sample, scenario.Viewers, scenario.Setting, scenario.Expect,
    scenario.Expectation, scenario.ExtraCommand, scenario.Tune, scenario.Event, scenario.Fault, scenario.Checks,
)  # fmt: skip
REQUESTS = (Command, Reindex, LeaveOut, TrialRequest)
REPLIES = (Reply, Decision)
ANSWERS = (
    results.Result, results.EdgeResult, results.RemoteResult, results.HutchResult, results.Coverage, results.Interval,
    results.PixelCopies, results.NearMisses, results.Verdict, results.SoFar, results.Statement, results.JetStep,
    results.IndexedRate, results.IndexingState, results.UnitCell, results.TagResult, results.Contrast, results.Advice,
    results.GeometryAdvice, results.Measured, results.Form, results.Window, results.FrameStory, results.FrameList,
    Glimpse, Summary, Trial, Tuning, TuneCurve, TuneMove, Completeness, Aim, Prediction, Shell, MergeReport, Quality,
    MergedShell, Difference, UserMetric, EpochMean, Mean,
)  # fmt: skip
_COMMON_OPTIONS = ("--url", "--json")


def _by_name(*structs: type) -> dict[type, str]:
    return {struct: struct.__name__ for struct in structs}


def _sections(headings: Mapping[type, str], inputs: tuple[type, ...]) -> Iterator[str]:
    for struct, heading in headings.items():
        yield f"## {heading}"
        yield from describe(struct, headings, with_defaults=struct in inputs)


def _commands() -> Iterator[str]:
    root: Any = typer.main.get_command(make_command())
    common = [option for option in root.commands["status"].params if option.opts[0] in _COMMON_OPTIONS]
    yield "`CLUSTER.toml` is the path of the cluster file. Every command has `--help`, and several have these options:"
    yield table(("Option", "Default", "Meaning"), map(_option, common))
    for name, command in root.commands.items():
        yield from _command(f"beamloop {name}", command)


def _command(name: str, command: Any) -> Iterator[str]:
    yield f"## {name}"
    yield inspect.cleandoc(command.help)
    shown = [option for option in command.params if not option.hidden]
    if own := [_option(option) for option in shown if option.opts[0] not in _COMMON_OPTIONS]:
        yield table(("Argument or option", "Default", "Meaning"), own)
    if common := [f"`{option.opts[0]}`" for option in shown if option.opts[0] in _COMMON_OPTIONS]:
        yield f"It takes {' and '.join(common)}."
    for inner, subcommand in getattr(command, "commands", {}).items():
        yield from _command(f"{name} {inner}", subcommand)


def _option(option: Any) -> tuple[str, str, str]:
    if option.param_type_name == "argument":
        name = f"`{option.metavar or option.name.upper()}`"
    else:
        name = ", ".join(f"`{flag}`" for flag in (*option.opts, *option.secondary_opts))
        name += f" `{option.metavar}`" if option.metavar else ""
    value = option.opts[0] if option.default is True else option.default
    default = "" if value is None or value is False or value == "" else f"`{value}`"
    return name, "required" if option.required else default, option.help or ""


def _routes() -> Iterator[str]:
    unused = Mock(**{"cluster.values": {}})  # The routes are only declared here, and never called.
    paths = make_app(unused, unused, unused, ShotRoutes(unused)).openapi()["paths"]
    yield "All routes but `/metrics` lie below `/api/v1`. A running API gives their full schema at `/openapi.json`."
    rows = [
        (
            f"`{method.upper()} {path.removeprefix('/api/v1')}`",
            ", ".join(f"`{one['name']}`" for one in route.get("parameters", ()) if one["in"] == "query"),
            route["description"],
        )
        for path, methods in sorted(paths.items())
        for method, route in methods.items()
    ]
    yield table(("Route", "Query parameters", "Meaning"), rows)


def _methods() -> Iterator[str]:
    yield "These are the methods of the client that `beamloop.connect()` returns."
    for name, method in inspect.getmembers(Client, inspect.isfunction):
        if not name.startswith("_") and method.__doc__:
            _, *parameters = inspect.signature(method).parameters.values()
            bare = [_without_annotation(parameter) for parameter in parameters]
            yield from (
                f"## {name}",
                f"`client.{name}{inspect.Signature(bare)}`".replace("Ellipsis", "..."),
                inspect.cleandoc(method.__doc__),
            )


def _without_annotation(parameter: inspect.Parameter) -> inspect.Parameter:
    """A default that is a function would show its address, which differs from run to run."""
    default = ... if inspect.isfunction(parameter.default) else parameter.default
    return parameter.replace(annotation=parameter.empty, default=default)


def _conditions() -> Iterator[str]:
    yield "The dashboard, `beamloop status` and `/metrics` show these conditions while they hold."
    rows = [
        (f"`{code}`", kind.severity, f"{kind.title}. {kind.data}", kind.action)
        for code, kind in KINDS.items()
    ]
    yield table(("Code", "Severity", "Meaning", "What to do"), rows)


PAGES: dict[str, tuple[str, Callable[[], Iterator[str]]]] = {
    "commands": ("Commands", _commands),
    "cluster-file": ("Keys of the cluster file", lambda: _sections(CLUSTER_TABLES, tuple(CLUSTER_TABLES))),
    "drill-file": ("Keys of the drill file", lambda: _sections(_by_name(*DRILL_TABLES), DRILL_TABLES)),
    "results": ("Fields of results", lambda: _sections(_by_name(*ANSWERS), ())),
    "steering": (
        "Fields of commands and replies",
        lambda: _sections(_by_name(*REQUESTS, *REPLIES), REQUESTS),
    ),
    "routes": ("HTTP routes", _routes),
    "python": ("Methods of the Python client", _methods),
    "conditions": ("Conditions", _conditions),
}


def page_text(name: str) -> str:
    title, paragraphs = PAGES[name]
    notice = f"<!-- Generated from the code. Edit the code, and run: {WRITE_COMMAND} -->"
    return "\n\n".join((notice, f"# {title}", *paragraphs())) + "\n"


def write_pages(folder: Path) -> None:
    folder.mkdir(parents=True, exist_ok=True)
    for name in PAGES:
        (folder / f"{name}.md").write_text(page_text(name), encoding="utf-8")
