"""One epoch's CXI, geometry and stream. A file gets its name only once it is whole."""

import asyncio
from collections import deque
from collections.abc import Callable, Iterator
from contextlib import ExitStack, aclosing, closing, contextmanager
from pathlib import Path

import msgspec
import numpy as np

from beamloop.adapters.export.cxi import CxiWriter, frames_in
from beamloop.adapters.export.helpers import Helpers
from beamloop.adapters.export.render import Rendered, Renderer, Subject, render
from beamloop.adapters.export.source import Source
from beamloop.adapters.export.transitions import geometry_known
from beamloop.control.epoch_map import geometry_name
from beamloop.errors import InputError
from beamloop.model.epochs import Epoch


@contextmanager
def whole_file(path: Path) -> Iterator[Path]:
    unfinished = path.with_name(f"{path.name}.unfinished")
    try:
        yield unfinished
        unfinished.replace(path)
    finally:
        unfinished.unlink(missing_ok=True)


def subject_of(source: Source, epoch: Epoch, pixels: bool) -> Subject:
    geometry = source.map.geometries.get(geometry_name(epoch), "")
    known = geometry_known(epoch, source.map, source.cluster.instrument)
    energy_varies = bool(np.isfinite(source.winners(epoch)["row"]["photon_ev"]).any())
    return Subject(source.cluster, epoch, geometry, known, energy_varies, pixels)


async def write_epoch(
    source: Source,
    subject: Subject,
    folder: Path,
    helpers: Helpers,
    progress: Callable[[int], None],
) -> int:
    """Returns how many hits the files hold."""
    epoch, pixels, folder = subject.epoch, subject.pixels, folder / subject.subfolder
    rows = source.winners(epoch)["row"]
    folder.mkdir(exist_ok=True)
    renderer, encoded, count = Renderer(subject), msgspec.msgpack.encode(subject), 0
    frames: list[int] = []
    with ExitStack() as stack:

        def begin(ending: str) -> Path:
            return stack.enter_context(whole_file(folder / f"{subject.stem}.{ending}"))

        if known := subject.geometry_known:
            begin("geom").write_text(renderer.geometry_text)
            stream = stack.enter_context(begin("stream").open("wb"))
            stream.write(renderer.format.head.encode())
        else:
            for ending in ("geom", "stream"):  # From an export that was made before the transition had ended.
                (folder / f"{subject.stem}.{ending}").unlink(missing_ok=True)
        if pixels:
            cxi = CxiWriter(
                begin("cxi"), epoch, renderer.geometry, int(rows["n_peaks"].max()), geometry_known=known
            )
            stack.enter_context(closing(cxi))

        def write(rendered: Rendered) -> None:
            if known:
                stream.write(rendered.stream)
            if rendered.events:
                cxi.write(rendered.events)

        pending: deque[asyncio.Future[Rendered]] = deque()
        stack.callback(lambda: [future.cancel() for future in pending])
        async with aclosing(source.hits(epoch, pixels)) as groups:
            async for hits in groups:
                pending.append(asyncio.wrap_future(helpers.pool.submit(render, encoded, hits, count)))
                count += len(hits.rows)
                frames += hits.rows["frame"].tolist()
                while len(pending) > 2 * helpers.size or (pending and pending[0].done()):
                    # On a thread, so that a slow disk cannot make the fetches in flight time out.
                    await asyncio.to_thread(write, await pending.popleft())
                    progress(count)
        while pending:
            await asyncio.to_thread(write, await pending.popleft())
        older = folder / f"{subject.stem}.cxi"
        if not pixels and older.exists() and frames_in(older).tolist() != frames:
            raise InputError(
                f"{older} holds other hits than this export, so the stream would point at the wrong frames. "
                "Export with pixels, or into another folder."
            )
    return count
