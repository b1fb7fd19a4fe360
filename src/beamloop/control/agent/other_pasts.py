"""Whether the archive may know a past that the hutch has forgotten.

If all of the hutch's folders are put back from a backup, nothing there shows it. So when no edge node has been running,
the archive is asked. What it has of the witness is waited for. If it cannot be had, that past may turn up later, and
its runs must not be used again. Nobody knows how many there were, so those that the time would allow are left out.
"""

import asyncio
from contextlib import closing

from beamloop.config.cluster import Cluster
from beamloop.control.agent.witness import Witness
from beamloop.control.readable import RUN_LIMIT
from beamloop.net.host import Host
from beamloop.storage.batchset import BatchSet
from beamloop.storage.client import LogClient

SILENT_FOR_S = 3.0
STALLED_FOR_S = 15.0
ASK_EVERY_S = 0.1
RUNS_A_SECOND = 10  # More than any detector is armed, on average.
UNKNOWN_TIME_S = 86_400.0
HIGHEST_FLOOR = RUN_LIMIT - (1 << 25)


async def caught_up_with_archive(host: Host, cluster: Cluster, witness: Witness) -> bool:
    """Whether this agent has read all that the archive holds of the witness. It waits while the edge gets that."""
    edges, archives = cluster.nodes("edge"), cluster.nodes("archive")
    with closing(LogClient(host, archives)) as centre, closing(LogClient(host, edges)) as hutch:
        fewest, until = float("inf"), host.now() + SILENT_FOR_S
        while host.now() < until:
            answers = (await centre.holdings()).values()
            archived = BatchSet.union(it.batches for it in answers if it)
            if witness.unread(archived):
                await witness.gather()
            if witness.unread(archived):
                lacking = archived - BatchSet.union(
                    it.batches for it in (await hutch.holdings()).values() if it
                )
                if len(lacking) < fewest:
                    fewest, until = len(lacking), host.now() + STALLED_FOR_S
            elif all(answers):
                return True
            await asyncio.sleep(ASK_EVERY_S)
    return False


def highest_possible_run(run: int, then_unix_s: float, now_unix_s: float) -> int:
    """`run` was the newest at that time, which is 0 if it is not known."""
    elapsed_s = now_unix_s - then_unix_s if 0 < then_unix_s < now_unix_s else UNKNOWN_TIME_S
    return max(run, min(run + round(RUNS_A_SECOND * elapsed_s), HIGHEST_FLOOR))
