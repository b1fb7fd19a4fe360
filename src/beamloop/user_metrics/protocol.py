"""What the metric node is asked."""

from beamloop.net.wire import Message


class UserMetricsQuery(Message, frozen=True):
    epochs: tuple[int, ...] = ()  # Empty: all.
    since: str = ""


class UserMetricsAnswer(Message, frozen=True):
    """The payload is `UserMetrics` as JSON."""
