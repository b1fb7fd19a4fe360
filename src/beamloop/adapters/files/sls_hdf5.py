"""What slsReceiver's HDF5 files record beside a JUNGFRAU's frames: each port's header, in a column of its own."""

from typing import Any

import numpy as np

from beamloop.adapters.files.companions import groups_beside
from beamloop.adapters.files.fields import Fields
from beamloop.adapters.files.series import Series
from beamloop.adapters.files.sls_numbering import Numbering
from beamloop.adapters.files.sls_raw import JUNGFRAU
from beamloop.errors import InputError
from beamloop.science.jungfrau_settings import SETTING_BITS
from beamloop.science.reduction.photons import Array

TYPE_FIELD = "detector type"


def recorded_settings(file: Any, series: Series, events: Array) -> Array | None:
    """A row of the ports' settings for each frame, without columns if none are recorded. None for any other file.

    Raises `InputError` if an image holds different shots, since slsReceiver joins its ports record by record.
    """
    fields = Fields(groups_beside(file, series.stacks[0].name), ())

    def column(name: str) -> Array | None:
        dataset = fields.first(name)
        if dataset is None or not dataset.ndim or len(dataset) <= events[-1]:
            return None
        return np.asarray(dataset[()].reshape(len(dataset), -1)[events])

    if (kinds := column(TYPE_FIELD)) is None or not (present := kinds == JUNGFRAU).any():
        return None
    if (caught := column("packets caught")) is not None:
        present &= caught > 0
    if (numbers := column("frame number")) is not None:
        stamps = column("timestamp")
        mixed = _first_mixed(present, numbers, np.zeros_like(numbers) if stamps is None else stamps)
        if mixed is not None:
            raise InputError(
                f"Image {events[mixed]} of {file.filename} holds different shots, as its ports' `frame number` or "
                "`timestamp` shows. slsReceiver does that once a port has left a frame out. Record with "
                "rx_discardpolicy nodiscard or fformat binary, and check the trigger cables."
            )
    if (settings := column("detector specific 3|debug")) is None or not present.any():
        return np.zeros((len(events), 0), np.uint32)
    return np.where(present, settings, settings[present][0]) & SETTING_BITS


def _first_mixed(present: Array, numbers: Array, stamps: Array) -> int | None:
    numbering, firsts = Numbering(present.shape[1]), dict[int, int]()
    for image, here in enumerate(present):
        if ports := np.flatnonzero(here).tolist():
            own = {port: firsts.setdefault(port, int(numbers[image, port]) - image) for port in ports}
            numbering.check(own, {port: int(stamps[image, port]) for port in ports})
            if numbering.doubted or np.ptp(numbers[image, here]):
                return image
    return None
