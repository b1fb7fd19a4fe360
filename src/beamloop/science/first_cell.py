"""The cell with which kernels are loaded and indexers prepared, before any hit has brought its own."""

from beamloop.config.cluster import Cluster
from beamloop.science.cell import Cell, read_cell

ANY_CELL = Cell(50.0, 60.0, 70.0, 90.0, 90.0, 90.0)


def first_cell(cluster: Cluster) -> Cell:
    return read_cell(cluster.path(cluster.indexing.cell)) if cluster.indexing.cell else ANY_CELL
