"""The route of the question "Have we enough?", whose answer the viewers of one second share."""

from functools import partial

import msgspec
from fastapi import Response

from beamloop.api.recent import Recent
from beamloop.api.routes import Number, known_epoch
from beamloop.api.schema import Routes, as_json
from beamloop.api.services import Services
from beamloop.api.wording.completeness_wording import Worded, worded
from beamloop.errors import InputError
from beamloop.ledger.completeness.queries import CompletenessAnswer, CompletenessQuery
from beamloop.model.completeness import Aim


def add_completeness_routes(routes: Routes, services: Services) -> None:
    recent = Recent()

    async def encoded(epoch: int, aim: Aim) -> bytes:
        answer = await services.ask_ledger(CompletenessQuery(epoch, aim), CompletenessAnswer)
        return msgspec.json.encode(worded(answer.completeness))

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

        It answers at once with the last prediction and its age. Asking has a new one made, so ask again.
        """
        given = Aim(tag, space_group, resolution_a, completeness, multiplicity, half_width)
        try:
            aim = msgspec.convert(msgspec.structs.asdict(given), Aim)
        except msgspec.ValidationError as error:
            raise InputError(
                f"{error}. Give a resolution in angstrom, and a completeness as a share."
            ) from None
        await known_epoch(services, n)
        return as_json(msgspec.Raw(await recent.get((n, aim), partial(encoded, n, aim))))
