"""`beamloop index`."""

from pathlib import Path
from typing import Annotated

import typer


def index(
    source: Annotated[Path, typer.Argument(metavar="IN.stream", help="A CrystFEL stream, plain or .gz.")],
    cell: Annotated[Path, typer.Option(help="A CrystFEL cell file, or a PDB file.")],
    output: Annotated[Path, typer.Option("--output", "-o", metavar="OUT.stream", dir_okay=False)],
) -> None:
    """Index the peak lists of a stream file, and write them with their lattices."""
    import gzip

    from rich.console import Console

    from beamloop.errors import InputError
    from beamloop.science.cell import read_cell
    from beamloop.science.formats.crystfel_stream import StreamCrystal, StreamWriter, read_stream
    from beamloop.science.indexing import Indexer

    indexer = Indexer(read_cell(cell))
    frames = indexed = crystals = 0
    unfinished = output.with_name(f"{output.name}.unfinished")
    opener = gzip.open if output.suffix == ".gz" else open
    with read_stream(source) as stream, Console(stderr=True).status("Preparing the indexer") as status:
        if output.exists() and output.samefile(source):
            raise InputError(
                f"Writing to {output} would destroy the input's own lattices. Choose another name."
            )
        geometry = stream.geometry
        try:
            with opener(unfinished, "wt", encoding="utf-8", errors="surrogateescape") as file:
                writer = StreamWriter(file, stream.geometry_text, indexer.cell)
                for chunk in stream:
                    found = indexer.index(chunk.q(geometry))
                    chunk.crystals = [StreamCrystal(crystal.basis, crystal.resolution_a) for crystal in found]
                    writer.write(chunk)
                    frames, indexed, crystals = frames + 1, indexed + bool(found), crystals + len(found)
                    if frames % 100 == 1:
                        status.update(f"Indexed {indexed} of {frames} frames so far")
            unfinished.replace(output)
        except OSError as error:
            raise InputError(
                f"Cannot write {output}: {error.strerror}. Check the path and the disk."
            ) from None
        finally:
            unfinished.unlink(missing_ok=True)
    print(f"Indexed {indexed} of {frames} frames, with {crystals} crystals, into {output}")
