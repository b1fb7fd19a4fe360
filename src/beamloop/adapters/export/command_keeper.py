"""Runs one command of `export --follow --on-part`, and marks its success: `command_keeper.py MARK WORD...`

Its standard input is a lock, which it holds until the command has ended. The command must not have that, or whatever
it leaves running would hold it. A shell could not do this job: some drop exported functions, such as `module`, from
the environment.
"""

import signal
import subprocess
import sys
from pathlib import Path


def keep(mark: Path, words: list[str]) -> int:
    """Returns the command's status, as a shell gives it."""
    # These reach the whole process group, and the command may take its time to end.
    for number in signal.SIGINT, signal.SIGTERM, signal.SIGHUP, signal.SIGQUIT:
        if signal.getsignal(number) != signal.SIG_IGN:  # The command inherits that, but no handler.
            signal.signal(number, lambda *_: None)
    if status := subprocess.call(words, stdin=subprocess.DEVNULL):
        return status if status > 0 else 128 - status
    mark.touch()
    return 0


if __name__ == "__main__":
    try:
        sys.exit(keep(Path(sys.argv[1]), sys.argv[2:]))
    except OSError as error:
        sys.exit(f"{error.filename}: {error.strerror}.")
