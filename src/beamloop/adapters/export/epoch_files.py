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
from beamloop.adapters.export.pixel_flags import NEIGHBOURS, WithoutCount, saturated_pixels
from beamloop.adapters.export.render import Rendered, Subject, pixels_without_count, render, renderer_of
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
            cxi = CxiWriter(
                path,
                subject.epoch,
                renderer.geometry,
                subject.most_peaks,
                geometry_known=known,
                value_types=subject.value_types,
                epoch_mask=renderer.epoch_mask,
            )
            writers.enter_context(closing(cxi))

        def write(rendered: Rendered) -> None:
            if known:
                stream.write(rendered.stream)
            if rendered.events:
                cxi.write(rendered.events)

        pending: deque[asyncio.Future[Rendered]] = deque()
        stack.callback(lambda: [future.cancel() for future in pending])
        judged = _with_saturated_pixels(groups, subject, team)
        async with aclosing(groups), aclosing(judged):
            async for hits, saturated in judged:
                pending.append(asyncio.wrap_future(team.pool.submit(render, encoded, hits, count, saturated)))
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


async def _with_saturated_pixels(
    groups: AsyncGenerator[Hits, None], subject: Subject, team: Team
) -> AsyncGenerator[tuple[Hits, list[Array]], None]:
    """Each group, with the saturated pixels of each of its hits if the subject has flags.

    A group is held back until the hits after it have been looked at, since they show which of its pixels are dead.
    """
    if not (subject.pixels and subject.flags):
        async for hits in groups:
            yield hits, []
        return
    encoded, has_more = msgspec.msgpack.encode(subject), True
    looking: deque[tuple[Hits, asyncio.Future[list[WithoutCount]]]] = deque()
    held: deque[Hits] = deque()
    seen, n_earlier = (
        list[WithoutCount](),
        0,
    )  # The last hits that were given out, and then those that are held.
    try:
        while has_more or looking:
            if following := await anext(groups, None):
                future = team.pool.submit(pixels_without_count, encoded, following)
                looking.append((following, asyncio.wrap_future(future)))
            has_more = following is not None
            if looking and (len(looking) >= team.size or not has_more):
                seen += await looking[0][1]
                held.append(looking.popleft()[0])
            while held:
                end = n_earlier + len(held[0].rows)
                if len(seen) < end + NEIGHBOURS and (has_more or looking):
                    break
                yield held.popleft(), [saturated_pixels(seen, place) for place in range(n_earlier, end)]
                n_earlier = min(end, NEIGHBOURS)
                del seen[: end - n_earlier]
    finally:
        for _, unfinished in looking:
            unfinished.cancel()
