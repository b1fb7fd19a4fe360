"""The settings that an earlier experiment ran with, for a tool on a machine that has none of its data."""

import asyncio
from contextlib import closing, suppress

from msgspec.structs import replace

from beamloop.config.cluster import Cluster
from beamloop.config.file import parse_cluster
from beamloop.errors import BeamloopError, InputError
from beamloop.net.calls import Caller, Router
from beamloop.net.host import Host
from beamloop.net.trust.ranks import Trust
from beamloop.net.wire import Message

KEPT_FILE = ".cluster.toml"  # The cluster file that the experiment last ran with.
_SETTINGS = "detector", "instrument", "indexing", "verdicts", "tags", "values", "metadata", "metrics"
_ANSWER_WITHIN_S = 10.0


class AskKeptFile(Message, frozen=True):
    least_rank = Trust.CENTRE


class KeptFile(Message, frozen=True):
    text: str


def serve_kept_file(router: Router, host: Host, cluster: Cluster) -> None:
    async def answer(*_: object) -> KeptFile:
        try:
            return KeptFile(await host.offload((cluster.experiment_folder / KEPT_FILE).read_text, "utf-8"))
        except (OSError, UnicodeDecodeError) as error:
            raise InputError(f"Cannot read {KEPT_FILE}: {error}") from None

    router.call(AskKeptFile, answer)


async def with_kept_settings(host: Host, cluster: Cluster) -> Cluster:
    """From the nodes that serve the experiment. Raises `InputError` if none has them."""

    async def ask(address: str) -> Cluster | None:
        with closing(Caller(host, address)) as caller, suppress(BeamloopError):
            kept = await caller.call(AskKeptFile(), KeptFile, timeout_s=_ANSWER_WITHIN_S)
            return parse_cluster(kept.text, cluster.experiment_folder / KEPT_FILE)
        return None

    holders = cluster.nodes("edge") + cluster.nodes("archive")
    for kept in filter(None, await asyncio.gather(*(ask(node.address) for node in holders))):
        return replace(cluster, **{name: getattr(kept, name) for name in _SETTINGS})
    raise InputError(
        f"The settings of {cluster.experiment} are not known, and today's may be another team's. Copy the cluster "
        f"file that it ran with to {cluster.experiment_folder / KEPT_FILE}, and try again."
    )
