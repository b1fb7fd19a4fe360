"""A question for the active ledger, like those of `ledger.queries.messages`."""

from beamloop.model.completeness import Aim, Completeness
from beamloop.net.wire import Message


class CompletenessQuery(Message, frozen=True):
    """About the sample of this epoch."""

    epoch: int
    aim: Aim


class CompletenessAnswer(Message, frozen=True):
    completeness: Completeness
