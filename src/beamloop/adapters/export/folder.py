"""Writing into an export's folder, which several processes on several machines may do at once."""

import errno
import fcntl
import logging
import secrets
from collections.abc import Iterator
from contextlib import contextmanager
from itertools import count
from pathlib import Path

from beamloop.config.file import rename_durably
from beamloop.errors import BeamloopError, InputError

log = logging.getLogger(__name__)

UNFINISHED = ".unfinished"
_NO_LOCKS = (errno.ENOSYS, errno.ENOLCK, errno.EOPNOTSUPP)


@contextmanager
def whole_file(path: Path) -> Iterator[Path]:
    """Gives a path to write to. The file gets its name only once it is whole and on the disk."""
    unfinished = path.with_name(f"{path.name}.{secrets.token_hex(4)}{UNFINISHED}")
    try:
        yield unfinished
        rename_durably(unfinished, path)
    finally:
        unfinished.unlink(missing_ok=True)


@contextmanager
def writing_into(folder: Path) -> Iterator[None]:
    """Turns a failure of the disk into an error that names the folder."""
    try:
        yield
    except OSError as error:
        if isinstance(error, BeamloopError):
            raise
        raise InputError(
            f"Cannot write into {folder}: {error.strerror or error}. Check the disk, and that of TMPDIR."
        ) from None


def put(path: Path, content: bytes) -> None:
    """For a small file, which is left alone if it has this content."""
    if not path.exists() or path.read_bytes() != content:
        with whole_file(path) as unfinished:
            unfinished.write_bytes(content)


def set_aside(path: Path) -> None:
    """Keep a file of the user's under a name that no export needs."""
    spare = (path.with_stem(f"{path.stem}_yours_{number}") for number in count(1))
    log.warning("Your %s is now %s.", path.name, path.rename(next(it for it in spare if not it.exists())))


@contextmanager
def locked(path: Path, *, wait: bool = False) -> Iterator[bool]:
    """Gives False if another process holds the lock. It ends with its holder, however that ends."""
    with path.open("a") as file:
        taken = True
        try:
            fcntl.flock(file, fcntl.LOCK_EX | (0 if wait else fcntl.LOCK_NB))
        except BlockingIOError:
            taken = False
        except OSError as error:
            if (
                error.errno not in _NO_LOCKS
            ):  # Without locks, work may be done twice, but no file is mixed up.
                raise
        yield taken
