"""Where a counter that no agent can give a permit begins to number. It asks only the edge nodes.

They hold all that agents have committed, and the frames of the runs that earlier counters gave by themselves.
"""

from collections.abc import Sequence
from contextlib import closing

from beamloop.config.cluster import Cluster
from beamloop.control.agent.counter.forgotten_series import OWN_RUNS_WITHIN, highest_saved_run
from beamloop.control.agent.counter.run_permits import LEAST_LEFT_OUT
from beamloop.control.agent.state import HEAD_KEY, decode_head
from beamloop.control.instrument import Series, is_among
from beamloop.control.log.control_log import ControlLog
from beamloop.errors import Refused
from beamloop.net.host import Host


async def first_free_run(host: Host, cluster: Cluster, lacking: Sequence[Series]) -> int:
    """The run for the first of these series. Raises `Refused` or `Unreachable` if the edge nodes cannot tell."""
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
    # The frames of the last series may still be on their way.
    return await highest_saved_run(host, cluster, committed, OWN_RUNS_WITHIN) + LEAST_LEFT_OUT
