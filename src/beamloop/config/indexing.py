"""`[indexing]`: the sample's cell, and the program that looks for it."""

from typing import Annotated

from msgspec import Meta

from beamloop.config.section import Section


class IndexingConfig(Section, frozen=True):
    cell: str | None = None  # A CrystFEL .cell file. Without one, the cell is sought in the first hits.
    indexer: str = (
        "builtin"  # Or a plug-in: the name of a `beamloop.indexers` entry point, or "module:function".
    )
    options: tuple[str, ...] = ()  # For the plug-in.
    timeout_s: Annotated[float, Meta(gt=0)] = 20.0  # The least time that a try at a hit is given.
    at_hutch: bool = (
        True  # Each ledger indexes a sample itself, so that yield has a verdict without the link.
    )
