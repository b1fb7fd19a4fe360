"""The routes of the question "Are the data good?", whose answer those who ask at the same time share."""

from functools import partial

import msgspec
from fastapi import Response

from beamloop.api.completeness import check_aim
from beamloop.api.recent import Recent
from beamloop.api.routes import Number, known_epoch
from beamloop.api.schema import Routes, as_json
from beamloop.api.services import Services
from beamloop.api.wording.quality_wording import WordedMerge, worded_merge
from beamloop.errors import InputError
from beamloop.ledger.quality.queries import QualityAnswer, QualityQuery
from beamloop.model.completeness import Aim
from beamloop.net.calls import expect

MTZ_TYPE = "application/octet-stream"


def add_quality_routes(routes: Routes, services: Services) -> None:
    recent = Recent()

    async def encoded(query: QualityQuery) -> bytes:
        return msgspec.json.encode(worded_merge((await services.ask_ledger(query, QualityAnswer)).report))

    @routes.get("/epochs/{n}/quality", WordedMerge)
    async def quality(
        n: Number,
        tag: str = "",
        space_group: str = "",
        resolution_a: float | None = None,
        completeness: float = Aim().completeness,
        multiplicity: float = Aim().multiplicity,
        mtz: bool = False,
    ) -> Response:
        """The figures of the merged intensities of this epoch's data set, and how much of it they cover.

        It answers at once with the last figures. The first question starts the merge, so ask again. With `mtz`, a
        file is made together with the figures, and is kept for ten seconds after the last such question.
        """
        check_aim(aim := Aim(tag, space_group, resolution_a, completeness, multiplicity))
        await known_epoch(services, n)
        query = QualityQuery(n, aim, mtz)
        return as_json(msgspec.Raw(await recent.fresh(query, partial(encoded, query))))

    @routes.get("/epochs/{n}/merged.mtz", bytes, MTZ_TYPE)
    async def merged_mtz(n: Number, tag: str = "", space_group: str = "") -> Response:
        """The merged intensities as an MTZ file. Status 202 means that it is being made, so ask again."""
        check_aim(aim := Aim(tag, space_group))
        await known_epoch(services, n)
        packet = await services.exchange_with_ledger(QualityQuery(n, aim, mtz=True))
        mtz = (answer := expect(packet, QualityAnswer)).mtz or bytes(packet.payload)
        if answer.report.state == "failed" and not mtz:
            raise InputError(answer.report.reason)
        if not mtz:
            return as_json(worded_merge(answer.report), 202)
        return Response(mtz, media_type=MTZ_TYPE)
