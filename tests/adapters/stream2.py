"""Stream V2 messages, written from the format's description. Chunks come from HDF5's own filters."""

import asyncio
import time
from datetime import UTC, datetime

import cbor2
from cbor2 import CBORTag

from tests.science.test_chunks import compressed

_TYPE_TAGS = {"uint8": 64, "uint16": 69, "uint32": 70}
TICKS_HZ = 50_000_000


def detector_time():
    """The detector's wall clock. It runs in the event loop's time, which may be virtual, and is years off."""
    try:
        return 1e9 + asyncio.get_running_loop().time()
    except RuntimeError:
        return 1e9 + time.monotonic()


def date_of(unix_s):
    return datetime.fromtimestamp(round(unix_s, 3), UTC)


def _message(kind, series, **fields):
    return cbor2.dumps(
        CBORTag(55799, {"type": kind, "series_id": series, "series_unique_id": "same", **fields})
    )


def start(series=1, **fields):
    return _message("start", series, **{"number_of_images": 1_000_000, "incident_energy": 9500.0} | fields)


def end(series=1):
    return _message("end", series)


def image(number, frame, time_s=0.0, series=1, encoding=None, **fields):
    """Unless `series_date` is given, it is dated as having been taken just now."""
    fields = {"series_date": date_of(detector_time() - time_s)} | fields
    content = frame.tobytes()
    if encoding:
        content = CBORTag(
            56500, [encoding, frame.itemsize * (encoding == "bslz4"), compressed(frame, encoding)]
        )
    array = CBORTag(40, [frame.shape, CBORTag(_TYPE_TAGS[frame.dtype.name], content)])
    start_time = [round(time_s * TICKS_HZ), TICKS_HZ]
    return _message(
        "image", series, image_id=number, start_time=start_time, data={"threshold_1": array}, **fields
    )
