"""Answers the API's questions about the results that have left the control store."""

import asyncio
from collections.abc import Callable

from beamloop.errors import Refused
from beamloop.ledger.ledger_state import LedgerState
from beamloop.ledger.publishing.result_log import Entries
from beamloop.ledger.queries.messages import (
    BegunAtQuery,
    ChangedQuery,
    EpochNumbers,
    OldResultsAnswer,
    OldResultsQuery,
    TrialEpochsQuery,
)
from beamloop.ledger.queries.spare_time import SpareTime, in_time
from beamloop.net.host import Host

MOST_EPOCHS, MOST_BYTES = 400, 1 << 20  # In one answer, unless its first epoch alone is larger.
EPOCHS_AT_ONCE = 20  # A few milliseconds.
# A busy ledger then sends what it has. The API would otherwise give up, and ask for the same epochs again.
ANSWER_AFTER_S = 0.25


def answer_on_old_epochs(
    host: Host, viewers: SpareTime, ledger_state: LedgerState, active: Callable[[], bool]
) -> None:
    """Only the active ledger knows whether it has read every record of old results."""
    old = ledger_state.result_log

    def require_active() -> None:
        if not active():
            raise Refused("This ledger is a standby, or is catching up. Try again in a moment.")
        if ledger_state.lacks_saved_results():
            raise Refused("They are not known yet, since it has still to read them from the edge nodes.")

    async def results(query: OldResultsQuery, _: memoryview) -> OldResultsAnswer:
        entries, size_bytes, count = Entries(), 0, 0
        answer_at = host.now() + ANSWER_AFTER_S
        while count < min(len(query.epochs), MOST_EPOCHS) and size_bytes < MOST_BYTES:
            if count % EPOCHS_AT_ONCE == 0:
                if count and host.now() >= answer_at:
                    break
                await asyncio.sleep(0)
                await in_time(old.read_ahead(host, query.epochs[count : count + EPOCHS_AT_ONCE]))
                require_active()
            entries |= (found := old.entries(query.epochs[count]))
            size_bytes, count = size_bytes + sum(map(len, found.values())), count + 1
        return OldResultsAnswer(count, entries)

    async def changed(query: ChangedQuery, _: memoryview) -> EpochNumbers:
        require_active()
        return EpochNumbers(old.changed(query.first, query.end, query.since))

    async def begun_at(query: BegunAtQuery, _: memoryview) -> EpochNumbers:
        require_active()
        return EpochNumbers(old.begun_at(query.moments_unix_s))

    async def of_trials(query: TrialEpochsQuery, _: memoryview) -> EpochNumbers:
        require_active()
        return EpochNumbers(old.of_trials_around(query.epochs))

    viewers.call(OldResultsQuery, results)
    viewers.call(ChangedQuery, changed)
    viewers.call(BegunAtQuery, begun_at)
    viewers.call(TrialEpochsQuery, of_trials)
