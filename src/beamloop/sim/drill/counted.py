"""Which of a drill's stored frames count as hits, once each has been screened under its own epoch."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from functools import cached_property

import numpy as np

from beamloop.config.cluster import Cluster
from beamloop.ledger.counting.frame_classifier import FrameClassifier, reader_for
from beamloop.ledger.counting.rules import are_rechecked, findings_in, trait_bits, traits_of
from beamloop.model.entries import Mark
from beamloop.model.epochs import Epoch
from beamloop.model.records import Records, Table

SCREENED = np.dtype(
    [
        ("hit", "?"),
        ("hit_if_indexed", "?"),  # It was taken for ice or salt.
        ("trait_bits", "<u8"),  # They show whether another frame has the same number.
    ]
)


@dataclass
class Screening:
    """It can be sent to another process until it is first used."""

    cluster: Cluster
    geometries: Mapping[str, str]
    epochs: Sequence[Epoch]  # Each has an `end_frame`.

    @cached_property
    def _classifier(self) -> FrameClassifier:
        classifier = reader_for(self.cluster)
        classifier.geometries = self.geometries
        return classifier

    def of(self, records: Records) -> Table:
        """A `SCREENED` row for each frame. One that lies in no epoch is no hit."""
        rows, screened = records.rows, np.zeros(len(records.rows), SCREENED)
        for epoch in (epoch for epoch in self.epochs if epoch.run == records.run):
            inside = (epoch.first_frame <= rows["frame"]) & (rows["frame"] < (epoch.end_frame or 0))
            if not inside.any():
                continue
            peaks = records.details.compress(inside.repeat(rows["n_peaks"]))
            its = Records(records.kind, records.run, rows.compress(inside), peaks)
            marks = self._classifier.marks(its, epoch, self._classifier.vectors(its, epoch))
            screened["hit"][inside] = marks & Mark.HIT.value != 0
            screened["hit_if_indexed"][inside] = are_rechecked(findings_in(marks), epoch)
            screened["trait_bits"][inside] = trait_bits(traits_of(its.rows))
        return screened
