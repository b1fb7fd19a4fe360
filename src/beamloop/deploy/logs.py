"""Structured logs: one JSON object a line, on standard error."""

import datetime
import json
import logging

from beamloop.errors import InputError

_STANDARD = frozenset(vars(logging.makeLogRecord({}))) | {"message", "asctime", "color_message"}


class _JsonLines(logging.Formatter):
    def __init__(self, node: str) -> None:
        super().__init__()
        self._node = node

    def format(self, record: logging.LogRecord) -> str:
        line = {
            "time": datetime.datetime.fromtimestamp(record.created, datetime.UTC).isoformat(
                timespec="milliseconds"
            ),
            "level": record.levelname.lower(),
            "node": self._node,
            "source": record.name,
            "message": record.getMessage(),
        }
        line |= {key: value for key, value in vars(record).items() if key not in _STANDARD}
        if record.exc_info:
            line["traceback"] = self.formatException(record.exc_info)
        return json.dumps(line, default=str)


def log_as_json(node: str, level: str = "INFO") -> None:
    if level not in logging.getLevelNamesMapping():
        raise InputError(
            f"There is no log level {level!r}. Set BEAMLOOP_LOG to debug, info, warning or error."
        )
    handler = logging.StreamHandler()
    handler.setFormatter(_JsonLines(node))
    logging.basicConfig(level=logging.WARNING, handlers=[handler], force=True)
    logging.getLogger("beamloop").setLevel(level)
