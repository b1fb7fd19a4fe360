"""Checks on what the instrument says, before any of it can reach the epoch map. Pure."""

import math
from collections.abc import Collection

from msgspec.structs import replace

from beamloop.config.instrument import InstrumentConfig
from beamloop.control.instrument import KnobReading, Series, Setting
from beamloop.control.readable import (
    HIGHEST_OWN_RUN,
    MAX_FRAME_AGE_S,
    MAX_NAME_CHARS,
    RUN_LIMIT,
    distance_in,
    shortened,
)
from beamloop.errors import InputError, Refused
from beamloop.science.geometry.layout import PHOTON_EV

HIGHEST_FIRST_FRAME = 1 << 61
MAX_LAG_S = 3600.0
MAX_LATE_S = 1e12
ODD_FRAME_AGE = "detector: The counter's `frame_age` is impossible, and is ignored. It must be in seconds."
ODD_RUN = (
    "detector: The counter lists this series under a run number that is out of range, so its frames are not "
    "counted. It must list the run that the agent assigned."
)


def require_numeric_distance(config: InstrumentConfig) -> None:
    if (knob := config.knobs.get("distance_mm")) and (
        knob.limits is None or distance_in(knob.start or 0.0) is None
    ):
        raise InputError(
            "The knob distance_mm takes a number of millimetres. Give it `limits` in the cluster file, as in "
            "limits = [80, 300], and if it is manual write its present value as a number, as in start = 100."
        )


def require_iocs(config: InstrumentConfig) -> None:
    """Raises `InputError` for a PV without its IOC's address. Tools that only read stored data need none."""
    missing = [f"`ioc` to the knob {name}" for name, knob in config.knobs.items() if knob.pv and not knob.ioc]
    if config.counter_pv and not config.counter_ioc:
        missing.append("`counter_ioc` to [instrument]")
    if missing:
        raise InputError(
            f"Each PV needs the address of its IOC. In the cluster file, add {' and '.join(missing)}, with a value "
            'such as "10.0.0.7". Do not give that of a Channel Access gateway, which can deliver a move after a stop.'
        )


def require_energy_in_ev(config: InstrumentConfig) -> None:
    """Raises `InputError` for a knob `photon_ev` whose limits are not energies in eV."""
    knob = config.knobs.get("photon_ev")
    if knob and not (knob.limits and PHOTON_EV[0] <= knob.limits[0] and knob.limits[1] <= PHOTON_EV[1]):
        raise InputError(
            "The knob photon_ev takes a number of eV, from 100 up. Give it `limits` in the cluster file, as in "
            "limits = [6000, 14000]. A knob in another unit needs another name."
        )


def checked_values(config: InstrumentConfig, values: Setting, knobs: Collection[str]) -> Setting:
    """The readbacks of these knobs. Raises `Refused` unless each is one that its knob can have."""
    checked = {name: values.get(name, math.nan) for name in knobs}
    for name, value in checked.items():
        if not isinstance(value, str) and not math.isfinite(value):
            raise Refused(f"The instrument has no readback for {name}. Check [instrument.knobs].")
        if isinstance(value, str) and config.knobs[name].limits:
            raise Refused(f"The readback of {name} is the text {value[:40]!r}, and it must be a number.")
        if isinstance(value, str) and len(value) > MAX_NAME_CHARS:
            raise Refused(f"The readback of {name} has more than {MAX_NAME_CHARS} characters.")
        if name == "distance_mm" and distance_in(value) is None:
            raise Refused(f"The readback of distance_mm is {value}, which is no distance in millimetres.")
    return checked


def checked_reading(config: InstrumentConfig, reading: KnobReading, knobs: Collection[str]) -> KnobReading:
    """Returns a gateway's reading with `stamps` for all its `knobs`, and a `stamp` that changes with any of them.

    Raises `Refused` for one that cannot be used. Its cell is checked when a sample takes it.
    """
    if not reading.lag_s <= MAX_LAG_S:
        raise Refused(f"The gateway announces a lag of {reading.lag_s:g} s, and the most is {MAX_LAG_S:g}.")
    own_stamps = "".join(f"/{stamp}" for _, stamp in sorted(reading.stamps.items()))
    return replace(
        reading,
        values=checked_values(config, reading.values, knobs),
        stamp=shortened(reading.stamp + own_stamps),
        stamps={name: reading.stamps.get(name, reading.stamp) for name in knobs},
    )


def checked_series(series: Series) -> Series:
    """Raises `Refused` for one that cannot be stored."""
    if len(series.id) > MAX_NAME_CHARS:
        raise Refused(f"The id of a series has more than {MAX_NAME_CHARS} characters.")
    if not 0 <= series.first_frame <= HIGHEST_FIRST_FRAME:
        raise Refused(f"A series begins at frame {series.first_frame}, which no frame can be.")
    if not all(abs(it) <= MAX_LATE_S for it in (series.late_s, series.behind_s)):
        raise Refused("The `late_s` or `behind_s` of a series is no number of seconds.")
    if not 0 <= (series.reserved_run or 0) < RUN_LIMIT:
        raise Refused(f"The counter has reserved run {series.reserved_run}, which no run can be.")
    if series.frame_age and not -MAX_LAG_S <= series.frame_age[1] <= MAX_FRAME_AGE_S:
        series = replace(series, frame_age=None, warnings=(*series.warnings, ODD_FRAME_AGE))
    if series.run is not None and not 0 <= series.run <= HIGHEST_OWN_RUN:
        return replace(series, run=None, warnings=(*series.warnings, ODD_RUN))
    return series
