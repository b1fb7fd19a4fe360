"""A question for the active ledger, like those of `ledger.queries.messages`."""

from beamloop.model.completeness import Aim, Completeness
from beamloop.net.wire import Message

TOO_MANY_QUESTIONS = (
    "{} other tags and aims have been asked about in the last {:g} s. Ask about fewer at a time."
)


class CompletenessQuery(Message, frozen=True):
    """About the sample of this epoch."""

    epoch: int
    aim: Aim
    least_crystals: int = 0  # What the merged signal needs, however few the orientations do.


class CompletenessAnswer(Message, frozen=True):
    completeness: Completeness
