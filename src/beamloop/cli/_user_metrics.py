"""The scientist's own metrics as they look in a terminal."""

from collections.abc import Sequence
from contextlib import suppress

from beamloop.api.client.client import Client
from beamloop.errors import BeamloopError
from beamloop.model.results import Result
from beamloop.model.user_metrics import Mean, UserMetric


def fetch(client: Client, *epochs: int | None) -> list[UserMetric]:
    """A failure costs only these figures."""
    with suppress(BeamloopError):
        return list(client.user_metrics(*(epoch for epoch in epochs if epoch is not None)).values())
    return []


def figure(mean: Mean | None) -> str:
    return "-" if mean is None or mean.mean is None else f"{float(f'{mean.mean:.4g}'):.7g}"


def marked(mean: Mean | None) -> str:
    """With a `!` if the function failed on some frames."""
    return "!" * bool(mean and mean.failed) + figure(mean)


def lines(metrics: Sequence[UserMetric], result: Result, against: Result | None) -> list[str]:
    """The user metrics as lines for the terminal. Those that begin with `!` are warnings."""
    found = []
    for metric in metrics:
        mean, before = metric.epochs.get(result.epoch), against and metric.epochs.get(against.epoch)
        line = f" {metric.name}  {figure(mean)} {metric.unit}".rstrip()
        line += f" (was {marked(before)})" if before else ""
        found.append(line + (f", from {mean.coverage}" if mean else ""))
        if tags := mean and [f"{tag} {marked(its)}" for tag, its in mean.tags.items() if its.frames]:
            found.append(f"   by tag: {', '.join(tags)}")
        found += [f"! {metric.name}: {it}" for it in (metric.trouble, mean and mean.last_failure) if it]
    return found
