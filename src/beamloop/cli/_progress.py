"""Tells the user what a long command is doing."""

import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager

from rich.console import Console

LINE_EVERY_S = 5.0


@contextmanager
def showing_progress(first_words: str) -> Iterator[Callable[[str], None]]:
    """Yields a function that shows its words: in a live line on a terminal, and elsewhere in a line now and then."""
    console, due_s = Console(stderr=True), 0.0

    def say(words: str) -> None:
        nonlocal due_s
        if time.monotonic() > due_s:
            due_s = time.monotonic() + LINE_EVERY_S
            console.print(words, soft_wrap=True)

    with console.status(first_words) as status:
        yield status.update if console.is_terminal else say
