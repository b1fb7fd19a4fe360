"""For `pixel_path`: where a block of frames waits, and what the cores do meanwhile.

Every process notes when each block passes a point, by the clock that all processes of a machine share.
"""

import asyncio
import os
import threading
import time
from collections import deque
from enum import IntEnum
from pathlib import Path

import numpy as np

from beamloop.model.records import Kind
from beamloop.storage.capacity import Limit
from beamloop.storage.log import Log
from beamloop.storage.second_copies import SecondCopies
from beamloop.storage.writer import Writer


class Point(IntEnum):
    """The first time that a block passes counts."""

    REDUCING = 0
    REDUCED = 1
    SAVING = 2  # Its node has begun to make its batch.
    SYNCED = 3  # On the first disk.
    COPIED = 4  # On the second.


# What a block waits for before each point, and then before its lane hears.
WAITS = "a thread", "reducing", "the node", "one disk", "the second", "the answer"
WRITTEN_WITHIN_S = 0.2
LIMIT_NOTE = -1  # In place of a frame number. A node's `Limit` then stands in place of the point.


class Trace:
    """One process's file of frame numbers, points and times. Any thread may add to it."""

    def __init__(self, folder, block_frames):
        self._path, self._notes = folder / f"{os.getpid()}.trace", deque()
        threading.Thread(target=self._write_forever, daemon=True).start()
        self._block_frames = block_frames

    def note(self, point, frames):
        now = time.monotonic()
        self._notes.extend((frame, point, now) for frame in frames.tolist() if not frame % self._block_frames)

    def _write_forever(self):
        """Writing each note at once would cost the event loop a turn at the GIL."""
        with self._path.open("ab", buffering=0) as file:
            while True:
                time.sleep(WRITTEN_WITHIN_S)
                file.write(
                    np.array([self._notes.popleft() for _ in range(len(self._notes))], float).tobytes()
                )

    def follow_reducers(self, *kinds):
        def noting(reduce):
            def noted(reducer, run, frames, info):
                self.note(Point.REDUCING, info["frame"])
                records = reduce(reducer, run, frames, info)
                self.note(Point.REDUCED, info["frame"])
                return records

            return noted

        for kind in kinds:
            for name in {"reduce", "reduce_each"} & vars(kind).keys():
                setattr(kind, name, noting(getattr(kind, name)))

    def follow_node(self):
        def note(point, pieces):
            if frames := [piece.rows["frame"] for piece in pieces if piece.kind == Kind.FRAMES]:
                self.note(point, np.concatenate(frames))

        def noting_start(save):
            def noted(writer, pieces, **how):
                note(Point.SAVING, pieces)
                return save(writer, pieces, **how)

            return noted

        async def noted_append(log, batches):
            await append(log, batches)
            note(Point.SYNCED, [batch.without_pixels().records() for batch in batches])

        async def noting_limits(copies):
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(run(copies))
                while True:
                    await asyncio.sleep(0.05)
                    self._notes.append((LIMIT_NOTE, copies.capacity.limit.value, time.monotonic()))

        run, SecondCopies.run = SecondCopies.run, noting_limits
        append, Log.append = Log.append, noted_append
        Writer.save, Writer.keep = noting_start(Writer.save), noting_start(Writer.keep)


def waits_line(folder, first_frames, offered_at, saved_at):
    """The median and 99th percentile of each wait, over the blocks that passed every point."""
    notes = np.concatenate([np.fromfile(path) for path in folder.glob("*.trace")]).reshape(-1, 3)
    place_of = {frame: place for place, frame in enumerate(first_frames)}
    times = np.full((len(first_frames), len(Point)), np.nan)
    for frame, point, at in notes[np.argsort(notes[:, 2])]:
        if (place := place_of.get(frame)) is not None:
            point = int(point) + (point == Point.SYNCED and not np.isnan(times[place, Point.SYNCED]))
            times[place, point] = np.fmin(times[place, point], at)
    waits_ms = 1000 * np.diff(np.column_stack([offered_at, times, saved_at]))
    median, slow = np.nanpercentile(waits_ms, [50, 99], axis=0)
    waits = (f"{name} {median[place]:.0f}/{slow[place]:.0f}" for place, name in enumerate(WAITS))
    limits = notes[
        (notes[:, 0] == LIMIT_NOTE) & (saved_at.min() < notes[:, 2]) & (notes[:, 2] < saved_at.max()), 1
    ]
    shares = (f"{limit.name.lower()} {np.mean(limits == limit.value):.0%}" for limit in Limit)
    return f"a block waits, p50/p99 ms, for {', '.join(waits)}; the nodes' limit was {', '.join(shares)}"


def process_times_s(pid):
    """How long the process has run, how long its event loop has, and how long its threads have waited for a core."""
    paths = f"/proc/{pid}/stat", f"/proc/{pid}/task/{pid}/stat"
    fields = [Path(path).read_text().rpartition(")")[2].split() for path in paths]
    waited_ns = sum(
        int(path.read_text().split()[1]) for path in Path(f"/proc/{pid}/task").glob("*/schedstat")
    )
    return np.array(
        [*((int(own[11]) + int(own[12])) / os.sysconf("SC_CLK_TCK") for own in fields), waited_ns / 1e9]
    )


def core_times_s(cores):
    """How long these cores have worked, and how long the hypervisor has kept them waiting."""
    lines = dict(line.split(maxsplit=1) for line in Path("/proc/stat").read_text().splitlines())
    user, nice, system, _, _, irq, soft_irq, stolen = sum(
        np.array(lines[f"cpu{core}"].split()[:8], float) for core in cores
    )
    return np.array([user + nice + system + irq + soft_irq, stolen]) / os.sysconf("SC_CLK_TCK")
