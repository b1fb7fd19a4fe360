"""What to do about a past that the hutch may have forgotten.

If all of the hutch's disks are rolled back, nothing there shows it. Only files that were copied do: see `origin`. So
when no edge node has been running, the archive is asked, and what it has of the control log is waited for. But the
archive may be away, or behind, and the runs of a forgotten past must not be used again. Nobody knows how many there
were. So at every such start, whatever the archive says, those that the time would allow are left out.
"""

import asyncio
from contextlib import closing

from beamloop.config.cluster import Cluster, Node
from beamloop.control.instrument import RUNS_A_SECOND
from beamloop.control.log.control_log import ControlLog
from beamloop.control.readable import RUN_LIMIT
from beamloop.net.host import Host
from beamloop.storage.batchset import BatchSet
from beamloop.storage.client import LogClient
from beamloop.storage.copies import enough_answered, failure_domains

SILENT_FOR_S = 3.0
STALLED_FOR_S = 15.0
ASK_EVERY_S = 0.1
# Without a date to count from, so much time is taken to have passed, plus the clock's place in a cycle. So a later
# start from the same folders still leaps further. A clock that never came round would use up the run numbers.
UNKNOWN_TIME_S, CYCLE_S = 86_400.0, 100 * 86_400.0
HIGHEST_LEAP = RUN_LIMIT - (1 << 25)


def archives_of(host: Host, cluster: Cluster) -> list[Node]:
    """With those that were added since the cluster file was written, which may list none."""
    return host.membership.members.known.applied_to(cluster).nodes("archive")


async def caught_up_with_archive(
    host: Host, cluster: Cluster, control_log: ControlLog, *, every_node: bool = True
) -> bool:
    """Whether this agent has read all that the archive holds of the control log. It waits while the edge gets that.

    Without `every_node`, one failure domain of the archive may be silent, since the others hold its second copies.
    """
    edges, archives = cluster.nodes("edge"), archives_of(host, cluster)
    with closing(LogClient(host, archives)) as centre, closing(LogClient(host, edges)) as hutch:
        fewest, until = float("inf"), host.now() + SILENT_FOR_S
        while host.now() < until:
            answers = await centre.holdings()
            silent = [name for name, held in answers.items() if not held]
            are_enough = len(silent) < len(answers) and enough_answered(silent, failure_domains(archives))
            archived = BatchSet.union(held.batches for held in answers.values() if held)
            if control_log.unread(archived):
                await control_log.gather()
            if control_log.unread(archived):
                lacking = archived - BatchSet.union(
                    it.batches for it in (await hutch.holdings()).values() if it
                )
                if len(lacking) < fewest:
                    fewest, until = len(lacking), host.now() + STALLED_FOR_S
            elif not silent or (are_enough and not every_node):
                return True
            await asyncio.sleep(ASK_EVERY_S)
    return False


def highest_possible_run(run: int, then_unix_s: float, now_unix_s: float, chance: float = 0.0) -> int:
    """`run` was the newest at that time, which is 0 if it is not known.

    A clock that has not passed that time is wrong, and may read the same at the next start. So `chance`, a random
    number below 1, then gives the place in the cycle.
    """
    place_s = chance * CYCLE_S if now_unix_s <= then_unix_s else now_unix_s % CYCLE_S
    is_dated = 0 < then_unix_s < now_unix_s
    elapsed_s = now_unix_s - then_unix_s if is_dated else UNKNOWN_TIME_S + place_s
    return max(run, min(run + round(RUNS_A_SECOND * elapsed_s), HIGHEST_LEAP))
