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


def frames_within(
    times: Sequence[tuple[int, float]], first_frame: int, seconds: float, rate_hz: float
) -> int:
    """How many frames were captured in so many seconds from `first_frame` on. A pause adds none."""
    began_s = unix_time_of(times, first_frame, rate_hz) or 0.0
    reached = first_frame + round(seconds * rate_hz)
    for frame, unix_s in times:
        if first_frame < frame <= reached:
            reached = frame + max(round((seconds - (unix_s - began_s)) * rate_hz), 0)
    return reached - first_frame
