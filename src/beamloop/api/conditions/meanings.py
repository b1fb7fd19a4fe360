"""The condition that each code of an alarm, and each kind of a warning, raises."""

from msgspec import UNSET

from beamloop.model.alarms import Code, WarningKind, kind_of
from beamloop.model.results import Result

OF_ALARM = {
    Code.NOTHING_SAVED: "not_saving",
    Code.LANE_SILENT: "frames_dropped",
    Code.PIXELS_GIVEN_UP: "frames_dropped",
    Code.DATA_LOST: "data_lost",
    Code.NO_PARTNER: "edge_down",
    Code.ONE_COPY: "one_copy",
    Code.ONE_DISK: "one_disk",
    Code.HANDING_OVER: "one_copy",
    Code.SAVING_SLOW: "saving_slow",
    Code.DISK_FILLING: "disk_filling",
    Code.DISK_FAULT: "disk_fault",
    Code.DAMAGED_DATA: "disk_fault",
    Code.NETWORK: "network",
    Code.OTHER_EXPERIMENT: "network",
    Code.ARCHIVE_LINK: "archive_unreachable",
    Code.ARCHIVE_SETUP: "archive_setup",
    Code.STORE: "control_down",
    Code.STEERING: "control_down",
    Code.INSTRUMENT: "instrument",
    Code.UPSET: "remark",
    Code.OTHER_PAST: "other",
    Code.DETECTOR: "detector",
    Code.REDUCTION: "detector",
    Code.RAW_FRAMES: "remark",
    Code.PEDESTAL: "detector",
    Code.HOT_PIXELS: "stray_spots",
    Code.FRAME_NUMBERS: "frame_numbers",
    Code.CATCHING_UP: "catching_up",
    Code.INDEXING: "indexing_stopped",
    Code.HUTCH_INDEXING: "remark",
    Code.USER_METRIC: "remark",
    Code.FAILING: "other",
    Code.UNKNOWN: "other",
}

OF_WARNING = {
    WarningKind.BEAM_OFF: "drop_outs",
    WarningKind.CELL: "geometry",
    WarningKind.COUNTER: "detector",
    WarningKind.COUNTER_LAG: "remark",
    WarningKind.COVERAGE: "frames_missing",
    WarningKind.DETECTOR: "detector",
    WarningKind.HOT_PIXELS: "stray_spots",
    WarningKind.DISTANCE_OR_CELL: "geometry",
    WarningKind.EARLIER: None,
    WarningKind.ENERGY: "geometry",
    WarningKind.GEOMETRY: "geometry",
    WarningKind.HISTORY: "catching_up",
    WarningKind.ICE: "ice",
    WarningKind.IDENTITY: "frame_numbers",
    WarningKind.INDEXER: "remark",
    WarningKind.JET_OFF: "drop_outs",
    WarningKind.JET_UNKNOWN: "drop_outs",
    WarningKind.LEAP: "frames_missing",
    WarningKind.LOST: "data_lost",
    WarningKind.LOST_PIXELS: "frames_missing",
    WarningKind.LOST_IN_ARCHIVE: "data_lost",
    WarningKind.MANUAL: "waits_for_person",
    WarningKind.NEAR_MISSES: "near_misses",
    WarningKind.NO_CELL: "no_cell",
    WarningKind.ONE_DISK: "one_disk",
    WarningKind.ONE_RACK: "one_copy",
    WarningKind.PIXELS: "saving_slow",
    WarningKind.RATE: "remark",
    WarningKind.READBACK: "remark",  # While the knobs are silent, the agent has an alarm.
    WarningKind.REDUCTION: "remark",
    WarningKind.LEFT_OUT: "detector",
    WarningKind.SALT: "stray_spots",
    WarningKind.SCREENING: "remark",
    WarningKind.SECOND_CELL: "stray_spots",
    WarningKind.SERIES: "frames_missing",
    WarningKind.STREAK: "stray_spots",
    WarningKind.TAGS: "remark",
    WarningKind.WEAK_HITS: "false_hits",
}


def condition_of(warning: str, result: Result) -> str | None:
    """None for trouble that has passed. For two kinds, the result's counts say how bad it is."""
    kind, edge = kind_of(warning), result.edge
    if kind == WarningKind.PIXELS and edge.pixels.one:
        return "one_copy"
    near = edge.near_misses
    if kind == WarningKind.NEAR_MISSES and near is not UNSET and near.default_hits > edge.hits:
        return "threshold"
    return OF_WARNING[kind] if kind else "remark"
