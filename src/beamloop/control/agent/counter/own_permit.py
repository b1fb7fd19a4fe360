"""How a gateway gets runs while no agent can give it a permit. It needs only the edge nodes.

A gateway takes runs only from a block of `RUNS_A_BLOCK` that is its own. A permit is one, and is in the control log
before it is sent. A claim is another. It is noted first, then every rival is found to stand by, and then the log is
read again. So it is checked against all earlier counters' blocks, and whoever gives a later one a block knows of it.
"""

from collections.abc import Awaitable, Callable, Sequence
from contextlib import closing

import msgspec

from beamloop.config.cluster import Cluster
from beamloop.control.agent.state import HEAD_KEY, decode_head
from beamloop.control.instrument import RUNS_A_BLOCK, Series, is_among
from beamloop.control.log.contents import CLAIMED_RUN_KEY, Entry
from beamloop.control.log.control_log import ControlLog
from beamloop.control.log.run_claims import KnownClaim, TellClaim, tell_claim
from beamloop.control.log.watermarks import COPIES
from beamloop.errors import Refused
from beamloop.net.host import Host

STARTING_S = 30.0  # For so long the first series waits for a new experiment's agent, so as to become run 1.


async def claim_block(
    host: Host,
    cluster: Cluster,
    counter: str,
    least_run: int,
    lacking: Sequence[Series],
    require_alone: Callable[[], Awaitable[None]],
) -> int:
    """The first run of a block for these series. Raises `Refused` or `Unreachable` unless it is this counter's."""
    with closing(ControlLog(host, cluster.nodes("edge"))) as control_log:
        run = max(least_run, await _first_free_run(host, control_log, counter, lacking))
        await control_log.save(Entry(0, 0, 0, {CLAIMED_RUN_KEY: msgspec.json.encode((counter, run))}))
        edges = host.membership.members.known.read(cluster.nodes("edge"))
        await tell_claim(host, edges, TellClaim(run), max(len(edges) - 1, 1))
        await require_alone()
        if await _first_free_run(host, control_log, counter, lacking) > run:
            raise Refused("Another counter has been given these runs.")
        return run


async def highest_claim(
    host: Host, cluster: Cluster, control_log: ControlLog, *, ask_all: bool = False
) -> int:
    """The first run of the highest block that a gateway has claimed, or 0. Raises `Unreachable` if that is unknown.

    With `ask_all`, every edge node that answers is brought up to date, though two suffice.
    """
    edges = host.membership.members.known.read(cluster.nodes("edge"))
    needed = min(COPIES, len(edges))

    def is_vouched_for(answers: list[KnownClaim]) -> bool:
        return sum(it.vouches for it in answers) >= (len(answers) if ask_all else needed)

    answers = await tell_claim(
        host, edges, TellClaim(), needed, lambda it: not ask_all and is_vouched_for(it)
    )
    run = max((it.run for it in answers), default=0)
    if not is_vouched_for(answers):
        contents, _ = await control_log.gather(whole=False)
        run = max([run, *contents.claimed_runs.values()])
        await tell_claim(host, edges, TellClaim(run, tuple(it.process for it in answers)), 0)
    return run


async def _first_free_run(
    host: Host, control_log: ControlLog, counter: str, lacking: Sequence[Series]
) -> int:
    contents, _ = await control_log.gather()
    # Nodes that have all restarted may have been put back from a backup, which lacks later runs.
    last = contents.last if any(control_log.served_an_agent.values()) else None
    if last is None or HEAD_KEY not in last.writes or contents.has_forgotten:
        raise Refused("The edge nodes may not know every run that has been used.")
    head = decode_head(last.writes[HEAD_KEY])
    if not head.counter.name and abs(host.unix_time() - last.unix_s) < STARTING_S:
        raise Refused("The agent is only just starting.")
    if any(is_among(it, head.runs) for it in lacking):
        raise Refused("An agent has chosen a run for this series.")
    claimed = (run for name, run in contents.claimed_runs.items() if name != counter)
    used = (run + 1 for run in (*head.runs.values(), *contents.run_floors))
    return max([head.counter.next_run, *used, *claimed]) + RUNS_A_BLOCK
