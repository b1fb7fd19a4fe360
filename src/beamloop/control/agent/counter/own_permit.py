"""How a gateway numbers its series while no agent can give it a permit. It needs only the edge nodes.

By itself, a gateway assigns no run that is `UNCLAIMED_RUNS` or more beyond one in the control log. If no agent commits
any, it claims one there. So a successor knows which runs are free, also with an empty disk or a wrong clock.
"""

from collections.abc import Sequence
from contextlib import closing

from beamloop.config.cluster import Cluster
from beamloop.control.agent.state import HEAD_KEY, decode_head
from beamloop.control.instrument import UNCLAIMED_RUNS, Series, is_among
from beamloop.control.log.contents import CLAIMED_RUN_KEY, Entry
from beamloop.control.log.control_log import ControlLog
from beamloop.errors import Refused
from beamloop.net.host import Host


async def first_free_run(host: Host, cluster: Cluster, lacking: Sequence[Series]) -> int:
    """Claims the run for the first of these series. Raises `Refused` or `Unreachable` if the edge nodes cannot tell."""
    with closing(ControlLog(host, cluster.nodes("edge"))) as control_log:
        contents, _ = await control_log.gather()
    # Nodes that have all restarted may have been put back from a backup, which lacks later runs.
    last = contents.last if any(control_log.served_an_agent.values()) else None
    if last is None or HEAD_KEY not in last.writes or contents.has_forgotten:
        raise Refused("The edge nodes may not know every run that has been used.")
    head = decode_head(last.writes[HEAD_KEY])
    if any(is_among(it, head.runs) for it in lacking):
        raise Refused("An agent has chosen a run for this series.")
    committed = max(0, head.counter.next_run, *head.runs.values(), *contents.run_floors)
    await claim_run(host, cluster, run := max(committed, contents.claimed_run) + UNCLAIMED_RUNS)
    return run


async def claim_run(host: Host, cluster: Cluster, run: int) -> None:
    """Returns once two edge nodes have noted that this run may be in use. Raises `Unreachable` otherwise."""
    with closing(ControlLog(host, cluster.nodes("edge"))) as control_log:
        await control_log.save(Entry(0, 0, 0, {CLAIMED_RUN_KEY: b"%d" % run}))
