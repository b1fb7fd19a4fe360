"""`[indexing]`: the sample's cell, and the program that looks for it."""

from beamloop.config.section import Section


class IndexingConfig(Section, frozen=True):
    cell: str  # A CrystFEL .cell file.
    indexer: str = "builtin"
