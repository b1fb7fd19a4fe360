"""The route of the question "Have we enough?", whose answer the viewers of one second share."""

from functools import partial

import msgspec
from fastapi import Response
from msgspec.structs import replace

from beamloop.api.recent import Recent
from beamloop.api.routes import Number, known_epoch
from beamloop.api.schema import Routes, as_json
from beamloop.api.services import Services
from beamloop.api.wording.completeness_wording import Worded, is_enough, judged_by_each_tag, worded
from beamloop.errors import InputError
from beamloop.ledger.completeness.queries import CompletenessAnswer, CompletenessQuery
from beamloop.ledger.quality.queries import QualityAnswer, QualityQuery
from beamloop.model.completeness import Aim
from beamloop.model.tags import UNTAGGED

_REFUSALS = {
    "space_group": "The name of a space group has at most 40 characters.",
    "resolution_a": "The resolution must be from 0.3 to 100 Å, and cannot be {:g}.",
    "completeness": "The completeness must be above 0% and below 100%, and cannot be {:.0%}. A share of 0.95 is 95%.",
    "multiplicity": "The multiplicity must be from 0 to a million, and cannot be {:g}.",
    "half_width": "The half width must be from 0.00001 to 0.02 in 1/Å, and cannot be {:g}.",
}


def check_aim(aim: Aim) -> None:
    """Raises `InputError` for the first value that lies outside the limits of `Aim`."""
    for name, refusal in _REFUSALS.items():
        try:
            msgspec.convert({name: aim[name]}, Aim)
        except msgspec.ValidationError:
            raise InputError(refusal.format(aim[name])) from None


def add_completeness_routes(routes: Routes, services: Services) -> None:
    recent = Recent()

    async def answer_to(epoch: int, aim: Aim) -> Worded:
        # First, so that a broker hears of the merge before it is busy with the prediction.
        merged = await services.ask_ledger(QualityQuery(epoch, aim), QualityAnswer)
        least = (figures.crystals_needed or 0) if (figures := merged.report.figures) else 0
        answer = await services.ask_ledger(CompletenessQuery(epoch, aim, least), CompletenessAnswer)
        return worded(answer.completeness, merged.report)

    async def encoded(epoch: int, aim: Aim) -> bytes:
        answer = await answer_to(epoch, aim)
        # Until all tags together are enough, no single one is, so the compute centre is spared those questions.
        if not aim.tag and answer.predicted and is_enough(answer) and len(answer.tags) > 1:
            tags = [tag for tag in answer.tags if tag != UNTAGGED]
            answer = judged_by_each_tag(
                answer, [await answer_to(epoch, replace(aim, tag=tag)) for tag in tags]
            )
        return msgspec.json.encode(answer)

    @routes.get("/epochs/{n}/completeness", Worded)
    async def completeness(
        n: Number,
        tag: str = "",
        space_group: str = "",
        resolution_a: float | None = None,
        completeness: float = Aim().completeness,
        multiplicity: float = Aim().multiplicity,
        half_width: float | None = None,
    ) -> Response:
        """The completeness and multiplicity that the orientations of this epoch's data set predict.

        Whether that is enough goes by the merged intensities, once there are any.
        It answers at once with the last prediction and its age. Asking has a new one made, so ask again.
        """
        aim = Aim(tag, space_group, resolution_a, completeness, multiplicity, half_width)
        check_aim(aim)
        await known_epoch(services, n)
        return as_json(msgspec.Raw(await recent.fresh((n, aim), partial(encoded, n, aim))))
