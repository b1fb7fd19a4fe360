"""Errors that people or peers can cause. Any other exception is a bug in beamloop, and ends its process."""

import sys
from importlib import import_module
from types import ModuleType


class BeamloopError(Exception):
    """The base of every error that bad input or a fault can cause.

    Its message names the cause and what to do. The command line prints it without a traceback.
    """


class InputError(BeamloopError, ValueError):
    """A file, frame or option is wrong. Trying again with the same input will not help."""


class Unreachable(BeamloopError, ConnectionError):
    """A peer did not answer. A request that was in flight may or may not have taken effect."""


class NotListening(Unreachable):
    """The peer's machine answers, and says that no process has this port."""


class Refused(BeamloopError):
    """A peer received the request and declined it."""


class WrongRequest(Refused):
    """The peer declined because the request is wrong, so that asking again will not help."""


class Corrupt(BeamloopError):
    """Bytes from a disk or a peer break their format or fail their checksum."""


def require(module: str, extra: str) -> ModuleType:
    """Import an optional dependency, or say which extra provides it."""
    try:
        return import_module(module)
    except ModuleNotFoundError as error:
        raise BeamloopError(
            f"This needs the {extra!r} extra ({error.name} is not installed). "
            f"Run: {sys.executable} -m pip install 'beamloop[{extra}]'"
        ) from None
