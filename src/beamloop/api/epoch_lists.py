"""Lists and spans of epochs, which may reach from the recent ones into the old. Each reads only what it shows."""

from collections.abc import AsyncIterator, Sequence

from beamloop.api.feed import Feed
from beamloop.api.result_index import ResultIndex
from beamloop.ledger.queries.messages import BegunAtQuery, ChangedQuery, EpochNumbers, TrialEpochsQuery
from beamloop.model.trials import passing_epochs

EPOCHS_A_PIECE = 200  # A few milliseconds.
MOST_EPOCHS_IN_A_SPAN = 4000


async def listed(feed: Feed, last: int, since: int, before: int | None) -> AsyncIterator[dict[int, bytes]]:
    """In pieces, oldest first: of the `last` epochs `before` that one, the results whose versions are above `since`.

    0 sets no limit. The recent results are of one instant, so that the highest version is the next `since`.
    """
    end = (await feed.current()).epoch + 1
    end = end if before is None else min(end, before)
    among = range(max(end - last, 0) if last else 0, end)
    recent, head = feed.recent.above(since, among), feed.head
    old: Sequence[int] = range(among.start, min(end, head.old_before)) if since < head.old_version else ()
    if old and since:
        old = (await feed.old.ask(ChangedQuery(old[0], old[-1] + 1, since), EpochNumbers)).numbers
    numbers = sorted({*old, *recent})
    for first in range(0, len(numbers), EPOCHS_A_PIECE):
        piece = numbers[first : first + EPOCHS_A_PIECE]
        found = await feed.some([number for number in piece if number not in recent])
        yield {n: recent.get(n) or found.encoded(n) for n in piece if n in recent or n in found}


async def passing(feed: Feed, numbers: Sequence[int]) -> set[int]:
    """The epochs among these, which are in order, that lie within a trial."""
    causes, old_before = feed.recent.trial_causes(), feed.head.old_before
    if numbers and old_before:
        is_bounded = any(old_before <= number <= numbers[0] for number in causes)
        if numbers[0] < old_before or (causes and not is_bounded):
            query = TrialEpochsQuery([min(number, old_before) for number in numbers])
            opened = (await feed.old.ask(query, EpochNumbers)).numbers
            causes = (await feed.some(opened)).trial_causes() | causes
    return passing_epochs(dict.fromkeys(numbers, "") | causes).intersection(numbers)


async def of_the_last_seconds(feed: Feed, seconds: float, rate_hz: float) -> ResultIndex:
    """The newest epochs, which last so long or are very many."""
    end = first = (await feed.current()).epoch + 1
    while first > max(end - MOST_EPOCHS_IN_A_SPAN, 0) and seconds > 0:
        numbers = range(first - 1, max(first - 1 - EPOCHS_A_PIECE // 4, -1), -1)
        piece, first = await feed.some(numbers), numbers[-1]
        seconds -= sum(result.exposed_frames / (result.rate_hz or rate_hz) for result in piece.values())
    return await feed.some(range(first, end))


async def begun_at(feed: Feed, moments: list[float]) -> ResultIndex:
    """The recent epochs, and for each of these clock times the old one that had last begun."""
    await feed.current()
    numbers, old_before = list(feed.recent), feed.head.old_before
    first = next((unix_s for unix_s, number, _ in feed.recent.starts() if number >= old_before), None)
    if old_before and (earlier := [moment for moment in moments if first is None or moment < first]):
        numbers += (await feed.old.ask(BegunAtQuery(earlier), EpochNumbers)).numbers
    return await feed.some(numbers)
