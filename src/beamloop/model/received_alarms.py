"""Alarms as they arrive from another process.

Release 0.7.0 sends sentences without codes. Its words can no longer change, so their openings are as good as codes.
The tables serve only upgrades under beam from that release.
"""

from collections.abc import Sequence

from beamloop.model.alarms import Alarm, Code

_BY_OPENING = {  # The first that fits holds.
    "The detector has taken frames that results do not show yet": Code.NOTHING_SAVED,
    "The control store is closed": Code.STEERING,
    "Epochs and commands wait": Code.STEERING,
    "New frames cannot be assigned": Code.STEERING,
    "Frames are not being saved fast enough": Code.SAVING_SLOW,
    "copies: No other node": Code.NO_PARTNER,
    "disk: It will be full": Code.DISK_FILLING,
    "frames: A lane sends raw": Code.RAW_FRAMES,
    "network: Second copies": Code.SAVING_SLOW,
    "address:": Code.NETWORK,
    "archive:": Code.ARCHIVE_SETUP,
    "copies:": Code.ONE_COPY,
    "corrupt:": Code.DAMAGED_DATA,
    "disk:": Code.DISK_FAULT,
    "edge:": Code.NETWORK,
    "experiment:": Code.OTHER_EXPERIMENT,
    "frames:": Code.DETECTOR,
    "history:": Code.CATCHING_UP,
    "hot pixels:": Code.HOT_PIXELS,
    "hutch:": Code.HUTCH_INDEXING,
    "identity:": Code.FRAME_NUMBERS,
    "indexing:": Code.INDEXING,
    "lane:": Code.LANE_SILENT,
    "link:": Code.ARCHIVE_LINK,
    "lost:": Code.DATA_LOST,
    "lost pixels:": Code.PIXELS_GIVEN_UP,
    "memory:": Code.DISK_FAULT,
    "metric:": Code.USER_METRIC,
    "network:": Code.NETWORK,
    "one disk:": Code.ONE_DISK,
    "pedestal:": Code.PEDESTAL,
    "racks:": Code.ARCHIVE_SETUP,
    "reduction:": Code.REDUCTION,
    "retired:": Code.HANDING_OVER,
    "takeover:": Code.CATCHING_UP,
    "upset:": Code.UPSET,
    "witness:": Code.OTHER_PAST,
}
_BY_ROLE = {"store": Code.STORE, "agent": Code.INSTRUMENT, "gateway": Code.DETECTOR}
_CODES = {it.value: it for it in Code}


def received_alarms(sentences: Sequence[str], codes: Sequence[str], role: str = "") -> list[Alarm]:
    if len(codes) == len(sentences):
        return [Alarm(_CODES.get(code, Code.UNKNOWN), it) for code, it in zip(codes, sentences, strict=True)]
    return [Alarm(_code_in_0_7(it, role), it) for it in sentences]


def _code_in_0_7(sentence: str, role: str) -> Code:
    fitting = (code for opening, code in _BY_OPENING.items() if sentence.startswith(opening))
    return next(fitting, _BY_ROLE.get(role, Code.UNKNOWN))
