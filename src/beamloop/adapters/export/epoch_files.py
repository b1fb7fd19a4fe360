"""The CXI, geometry and stream of one part of an epoch. A file gets its name only once it is whole."""

import asyncio
from collections import deque
from collections.abc import AsyncGenerator, Callable
from contextlib import ExitStack, aclosing, closing
from pathlib import Path

import msgspec
import numpy as np

from beamloop.adapters.export.cxi import CxiWriter, frames_in
from beamloop.adapters.export.folder import put, whole_file
from beamloop.adapters.export.helpers import Team
from beamloop.adapters.export.holding import frames_held, set_aside_if_edited
from beamloop.adapters.export.render import HITS_THAT_SHOW_DEAD_PIXELS, Rendered, Subject, render, renderer_of
from beamloop.adapters.export.source import Hits
from beamloop.errors import InputError
from beamloop.science.reduction.photons import Array


async def write_files(
    subject: Subject,
    groups: AsyncGenerator[Hits, None],
    folder: Path,
    team: Team,
    progress: Callable[[int], None],
    before_naming: Callable[[Array], None],
) -> int:
    """Returns how many hits the files hold. `before_naming` is given their frames, and may raise to drop them."""
    folder = folder / subject.subfolder
    encoded, count, known = msgspec.msgpack.encode(subject), 0, subject.geometry_known
    renderer, frames = renderer_of(encoded), [np.empty(0, np.int64)]
    cxi_path, stream_path = (folder / f"{subject.stem}.{ending}" for ending in ("cxi", "stream"))
    with ExitStack() as stack, ExitStack() as writers:
        if known:
            stream = writers.enter_context(stack.enter_context(whole_file(stream_path)).open("wb"))
            stream.write(renderer.format.head.encode())
        if subject.pixels:
            path = stack.enter_context(whole_file(cxi_path))
            cxi = CxiWriter(path, subject.epoch, renderer.geometry, subject.most_peaks, geometry_known=known)
            writers.enter_context(closing(cxi))

        def write(rendered: Rendered) -> None:
            if known:
                stream.write(rendered.stream)
            if rendered.events:
                cxi.write(rendered.events)

        pending: deque[asyncio.Future[Rendered]] = deque()
        stack.callback(lambda: [future.cancel() for future in pending])
        async with aclosing(groups):
            first: list[Hits] = []
            wanted = HITS_THAT_SHOW_DEAD_PIXELS if subject.pixels and subject.flags else 0
            while sum(len(it.rows) for it in first) < wanted and (hits := await anext(groups, None)):
                first.append(hits)
            has_hits = any(len(it.rows) for it in first)
            dead = await asyncio.to_thread(renderer.never_counted_in, first) if has_hits else None
            while hits := first.pop(0) if first else await anext(groups, None):
                pending.append(asyncio.wrap_future(team.pool.submit(render, encoded, hits, count, dead)))
                count += len(hits.rows)
                frames.append(hits.rows["frame"].copy())
                while len(pending) > 2 * team.size - 1 or (pending and pending[0].done()):
                    # On a thread, so that a slow disk cannot make the fetches in flight time out.
                    await asyncio.to_thread(write, await pending.popleft())
                    progress(count)
        while pending:
            await asyncio.to_thread(write, await pending.popleft())
        writers.close()
        beside_older = not subject.pixels and cxi_path.exists()
        if beside_older and not np.array_equal(frames_in(cxi_path), np.concatenate(frames)):
            raise InputError(
                f"{cxi_path} holds other hits than this export, so the stream would point at the wrong frames. "
                "Export with pixels, or into another folder."
            )
        geometry_path = folder / f"{subject.epoch_stem}.geom"
        set_aside_if_edited(geometry_path, renderer.geometry_text if known else "")
        before_naming(np.concatenate(frames))
        if subject.pixels:
            held = frames_held([cxi_path])
            if not np.array_equal(held, np.concatenate(frames)[: len(held)]):
                stream_path.unlink(missing_ok=True)  # If this process ends, its events would be other frames.
        if known:
            put(geometry_path, renderer.geometry_text.encode())
        else:
            for path in geometry_path, stream_path:  # From an export before the transition had ended.
                path.unlink(missing_ok=True)
    return count
