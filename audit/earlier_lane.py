"""A lane in a process of its own, so that it can be of an earlier release than the audit's other lanes.

The two processes exchange lines of JSON. No pixels pass between them, since both can draw every frame.
"""

import asyncio
import json
import sys
from pathlib import Path

import numpy as np

from audit.patterns import Patterns
from audit.site import WINDOW_S
from beamloop.config.file import read_cluster
from beamloop.edge.lane import Lane
from beamloop.model.records import FRAME_INFO
from beamloop.net.access import host_in


def _info(text):
    return np.frombuffer(bytes.fromhex(text), FRAME_INFO)


class EarlierLane:
    def __init__(self, cluster, number, options, on_saved, on_lost):
        settings = [str(cluster.file), number, options.seed, options.poison, options.weak]
        self._command = [options.upgrade_from, "-m", "audit.earlier_lane", json.dumps(settings)]
        self._callbacks, self._unsettled = {"saved": on_saved, "lost": on_lost}, 0

    async def __aenter__(self):
        pipe, checkout = asyncio.subprocess.PIPE, Path(__file__).parents[1]
        self._process = await asyncio.create_subprocess_exec(
            *self._command, stdin=pipe, stdout=pipe, cwd=checkout
        )
        if not await self._process.stdout.readline():
            raise RuntimeError("The lane of the earlier release did not start.")
        self._listening = asyncio.create_task(self._listen())
        return self

    async def __aexit__(self, *_):
        self._process.stdin.close()
        await self._listening
        await self._process.wait()

    async def _listen(self):
        async for line in self._process.stdout:
            how, run, info, *reason = json.loads(line)
            self._unsettled -= 1
            self._callbacks[how](run, _info(info), *reason)

    def offer_patterns(self, run, info, hits):
        self._unsettled += 1
        self._process.stdin.write(json.dumps([run, info.tobytes().hex(), hits]).encode() + b"\n")

    async def flush(self):
        while self._unsettled and not self._listening.done():
            await asyncio.sleep(0.05)


async def _serve(file, number, *pattern_settings):
    def telling(how):
        return lambda run, info, *reason: print(
            json.dumps([how, run, info.tobytes().hex(), *map(str, reason)]), flush=True
        )

    def drawing(run, frames, hits):
        return lambda: [patterns.pixels(run, *each) for each in zip(frames, hits, strict=True)]

    patterns, settings, lines = Patterns(*pattern_settings), read_cluster(Path(file)), asyncio.StreamReader()
    await asyncio.get_running_loop().connect_read_pipe(lambda: asyncio.StreamReaderProtocol(lines), sys.stdin)
    host, callbacks = (
        host_in(settings, f"lane{number}"),
        {f"on_{it}": telling(it) for it in ("saved", "lost")},
    )
    async with Lane(host, settings.nodes("edge"), number, WINDOW_S, **callbacks) as lane:
        print("started", flush=True)
        async for line in lines:
            run, text, hits = json.loads(line)
            lane.offer(run, info := _info(text), drawing(run, info["frame"].tolist(), hits))


if __name__ == "__main__":
    asyncio.run(_serve(*json.loads(sys.argv[1])))
