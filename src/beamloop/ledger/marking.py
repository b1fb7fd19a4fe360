"""What a frame's record means under its epoch. A pure function of the two, so that a recount agrees."""

import numpy as np
import numpy.typing as npt

from beamloop.model.entries import Mark
from beamloop.model.epochs import Epoch
from beamloop.model.records import Records, RowFlag

Marks = npt.NDArray[np.uint16]


def mark(records: Records, epoch: Epoch) -> Marks:
    rows = records.rows
    hit = (rows["flags"] & RowFlag.HIT.value) != 0
    no_beam = rows["monitor"] <= 0
    other = rows["reduction"] != epoch.reduction
    marks: Marks = (
        Mark.INCLUDED.value
        + hit * (Mark.STORED_HIT | Mark.HIT).value
        + no_beam * Mark.NO_BEAM.value
        + other * Mark.OTHER_REDUCTION.value
        + ~(no_beam | other) * Mark.USABLE.value
    ).astype(np.uint16)
    return marks
