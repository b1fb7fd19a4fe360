"""Structured logs: one JSON object a line, on standard error. The supervisor keeps them in files."""

import datetime
import json
import logging
import os
from contextlib import suppress
from pathlib import Path

from beamloop.config.cluster import Cluster
from beamloop.errors import InputError

MAX_LOG_BYTES = 64 << 20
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


def logs_of(cluster: Cluster) -> Path:
    return cluster.experiment_folder / ".logs"


def starts_of(cluster: Cluster, name: str) -> Path:
    """Where this node notes its restarts."""
    return logs_of(cluster) / f"{name}.starts"


def rotate(path: Path) -> None:
    """The process goes on appending to the same file."""
    with suppress(OSError):
        if path.stat().st_size > MAX_LOG_BYTES:
            path.with_suffix(".log.1").write_bytes(path.read_bytes())
            os.truncate(path, 0)


def last_words_in(path: Path) -> str:
    with suppress(OSError, IndexError):
        lines = path.read_text(errors="replace").splitlines()
        return [line for line in lines if line.strip(" +-|")][-1].strip(" |").removeprefix("beamloop: ")
    return "it said nothing."
