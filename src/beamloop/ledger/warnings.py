"""What a scientist should know about an epoch's counts. Each warning is "condition: a sentence"."""

from beamloop.ledger.book import Book


def warnings_of(book: Book) -> tuple[str, ...]:
    found = list(book.epoch.warnings)
    if book.conflicts:
        found.append(
            "identity: different frames arrived under one frame number. All are saved, and each number counts "
            "once. Check that the detector was not restarted or armed without beamloop seeing it."
        )
    return tuple(found)
