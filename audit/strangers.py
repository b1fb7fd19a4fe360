"""Senders and nodes that do not belong: a lane that makes up numbers, and an earlier experiment on the same ports."""

import asyncio

import numpy as np
import tomli_w

from audit.disks import read_node
from audit.patterns import MONITORS, Patterns
from audit.site import WINDOW_S
from beamloop.config.file import read_cluster
from beamloop.edge.lane import Lane
from beamloop.model.records import FRAME_INFO
from beamloop.net.access import host_in

OTHER, OTHER_FILE = "earlier", "earlier.toml"
WRONG_LANE = 7
FRAMES = 4


class WrongSender:
    """Sends nothing but hits, which their beam monitor marks as its own."""

    def __init__(self, kind, file, patterns):
        self._kind, self._file, self._patterns = kind, file, patterns
        self.blocks = []

    async def send(self, places, going, wait=False):
        """While `going()`, a block at each run and frame of `places()`, ten times a second."""
        settings = read_cluster(self._file)
        host, edges = host_in(settings, self._kind), settings.nodes("edge")
        async with Lane(host, edges, WRONG_LANE, WINDOW_S, on_saved=self._saved, on_lost=self._lost) as lane:
            if wait:
                await lane.ready()
            while going():
                for run, first in places():
                    self._offer(lane, run, list(range(first, first + FRAMES)))
                await asyncio.sleep(0.1)
            await lane.flush()

    def _offer(self, lane, run, frames):
        info = np.zeros(FRAMES, FRAME_INFO)
        info["frame"], info["monitor"], info["photon_ev"] = frames, MONITORS[self._kind], np.nan
        info["time_s"] = len(self.blocks)
        self.blocks.append({"run": run, "frames": frames, "saved": None})
        lane.offer(run, info, [self._patterns.pixels(run, frame, True) for frame in frames])

    def _saved(self, run, info):
        self.blocks[int(info["time_s"][0])]["saved"] = True

    def _lost(self, run, info, reason):
        self.blocks[int(info["time_s"][0])]["saved"] = False


async def run_earlier_experiment(cluster, options):
    """With the same ports and credentials. It saves frames under identities that the audited one will use too."""
    file = cluster.folder / OTHER_FILE
    file.write_text(tomli_w.dumps({"experiment": OTHER} | cluster.settings))
    for name in cluster.named("store", "edge", "archive"):
        cluster.start(name, file)
    sender = WrongSender("foreign", file, Patterns(options.seed, options.poison))

    def places():
        return [(run, first + len(sender.blocks)) for run in (1, 2, 3) for first in (0, 70_000)]

    async with asyncio.timeout(150):
        await sender.send(places, lambda: len(sender.blocks) < 120, wait=True)
    cluster.close()
    return sender.blocks


def read_other_experiment(cluster, patterns):
    """For each of its nodes, the audited experiment's frames and its own."""
    home = cluster.data("experiments") / OTHER
    nodes = {name: read_node(home / name, patterns) for name in cluster.named("edge", "archive")}
    return {
        name: {fact: facts.get(fact, []) for fact in ("rows", "foreign")} for name, facts in nodes.items()
    }
