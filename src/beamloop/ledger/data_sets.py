"""Which epochs make up one data set, whose crystals may be merged.

A data set is the steady frames of one sample and cell, at one value of each knob that is not mere alignment. A tag
divides it further, frame by frame. A setting of the reduction, such as the mask, divides nothing.
"""

from collections.abc import Sequence
from typing import NamedTuple

from beamloop.config.instrument import REDUCTION_KNOBS, InstrumentConfig, same_position
from beamloop.ledger.counting.epoch_entries import EpochEntries
from beamloop.ledger.judging.best_setting import of_same_sample, sample_of


class DataSet(NamedTuple):
    sample: tuple[object, str]  # Its name, and that of its cell.
    knobs: dict[str, float | str]  # The other knobs that separate data sets, as its first epoch had them.
    books: list[EpochEntries]  # Its steady epochs, oldest first. There may be none yet.

    @property
    def key(self) -> tuple[object, ...]:
        """A name for it, which does not change when it gains epochs."""
        return *self.sample, *sorted(self.knobs.items())


def data_set_of(book: EpochEntries, books: Sequence[EpochEntries], instrument: InstrumentConfig) -> DataSet:
    """The data set of one epoch, as far as it lies among these. For a transition, it is the one of its targets."""
    ignored = instrument.alignment_knobs | {"sample", *REDUCTION_KNOBS}
    tolerances = {name: knob.tolerance for name, knob in instrument.knobs.items()}

    def knobs_of(each: EpochEntries) -> dict[str, float | str]:
        return {knob: value for knob, value in each.epoch.setting.items() if knob not in ignored}

    def is_alike(knobs: dict[str, float | str]) -> bool:
        return knobs.keys() == own.keys() and all(
            same_position(own[knob], knobs[knob], tolerances.get(knob, 0.0)) for knob in own
        )

    own = knobs_of(book)
    members = [
        it for it in of_same_sample(books, book) if it.epoch.kind == "steady" and is_alike(knobs_of(it))
    ]
    return DataSet(sample_of(book), knobs_of(members[0]) if members else own, members)
