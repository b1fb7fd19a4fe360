"""`[indexing]`: the sample's cell, and the program that looks for it."""

from typing import Annotated

from msgspec import Meta

from beamloop.config.section import Section


class IndexingConfig(Section, frozen=True):
    """Restart the agents after you change the cell or the indexer here."""

    cell: str | None = None
    """The path of a CrystFEL `.cell` file or a PDB file. Without one, beamloop looks for the cell in the first hits."""
    indexer: str = "builtin"
    """`builtin`, `indexamajig`, the name of another `beamloop.indexers` entry point, or `module:function`."""
    options: tuple[str, ...] = ()
    """Options that are passed to the indexer, unless it is the built-in one."""
    timeout_s: Annotated[float, Meta(gt=0)] = 20.0
    """The least time that the indexer gets for one try at a hit. The limit grows with what hits usually cost. Raise it
    if a few hits need over a minute while the others are quick."""
    at_hutch: bool = True
    """Whether each ledger indexes a sample of the hits itself, so that the yield gets a verdict without the compute
    centre."""
