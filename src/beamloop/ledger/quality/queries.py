"""A question for the active ledger, like those of `ledger.queries.messages`."""

from beamloop.model.completeness import Aim
from beamloop.model.quality import MergeReport
from beamloop.net.wire import Message

NO_ARCHIVE = (
    'Crystals are integrated from the archive, and this cluster has none. Add nodes with role = "archive". '
    "The demo has them only on four cores or more."
)


class QualityQuery(Message, frozen=True):
    """About the data set of this epoch."""

    epoch: int
    aim: Aim
    mtz: bool = False


class QualityAnswer(Message, frozen=True):
    report: MergeReport
    mtz: bytes = b""  # Of the same merge as the report's figures. A large one is the payload.
