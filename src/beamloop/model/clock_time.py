"""When an epoch's frames were captured, by the agent's wall clock. It never chooses a frame's epoch."""

from collections.abc import Sequence

# Pairs of a frame and its Unix time: the epoch's first frame, and then one after each pause of the detector.
FrameTimes = tuple[tuple[int, float], ...]


def unix_time_of(times: Sequence[tuple[int, float]], frame: int, rate_hz: float) -> float | None:
    """None for an epoch that was stored without clock times."""
    if not times:
        return None
    known_frame, unix_s = max((pair for pair in times if pair[0] <= frame), default=times[0])
    return unix_s + (frame - known_frame) / rate_hz
