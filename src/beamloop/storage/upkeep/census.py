"""Which batches some nodes hold once, and which twice, kept up to date as they report. No I/O."""

from collections.abc import Mapping

from beamloop.storage.batchset import BatchSet


class Census:
    """Its work follows what has changed. A node's set may have any number of ranges, and keeps them for good."""

    def __init__(self) -> None:
        self.once = BatchSet()  # Held by at least one.
        self.twice = BatchSet()
        self._counted: dict[str, BatchSet] = {}

    def take(self, holdings: Mapping[str, BatchSet]) -> "Census":
        """Count these nodes and no others. A set that has been given must not be changed in place."""
        for name in self._counted.keys() - holdings.keys():
            self._recount(self._counted.pop(name))
        for name, held in holdings.items():
            before, self._counted[name] = self._counted.get(name), held
            if before is not held and before != held:
                self._add(held if before is None else held - before)
                if before and (lost := before - held):
                    self._recount(lost)
        return self

    def _add(self, gained: BatchSet) -> None:
        self.twice.update(gained & self.once)
        self.once.update(gained)

    def _recount(self, doubtful: BatchSet) -> None:
        self.once, self.twice = self.once - doubtful, self.twice - doubtful
        for held in self._counted.values():
            self._add(doubtful & held)
