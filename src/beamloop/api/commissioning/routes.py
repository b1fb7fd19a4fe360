"""The routes that commissioning needs. Their docstrings are the text of /openapi.json."""

from fastapi import Request, Response

from beamloop.api.guard import decoded_body
from beamloop.api.routes import Count, Number, known_epoch
from beamloop.api.schema import Routes, as_json
from beamloop.api.services import Services
from beamloop.control import commissioned
from beamloop.control.commissioned import Commissioning
from beamloop.errors import InputError
from beamloop.ledger.queries.slices import Slices, SlicesAnswer, SlicesQuery


def add_commissioning_routes(routes: Routes, services: Services) -> None:
    @routes.get("/epochs/{n}/slices", Slices)
    async def slices(n: Number, first: Count = 0) -> Response:
        """The epoch's hits, frames and outcomes in each slice, from the slice `first` on."""
        await known_epoch(services, n)
        return as_json((await services.ask_ledger(SlicesQuery(n, first), SlicesAnswer)).slices)

    @routes.get("/commissioning", dict[str, Commissioning])
    async def measured() -> Response:
        """What has been measured of each knob, in this experiment or an earlier one."""
        return as_json(commissioned.decoded(await services.store.get(commissioned.KEY)))

    @routes.post("/commissioning", Commissioning, {200: Commissioning})
    async def keep(request: Request) -> Response:
        """Keep this measurement of a knob in place of its last. One without `upset_s` restores the cautious wait."""
        example = '{"knob": "jet_um", "upset_s": null}'
        record = await decoded_body(request, Commissioning, "measurement", example)
        if record.knob not in services.cluster.instrument.knobs:
            raise InputError(f"There is no knob {record.knob!r}.")
        if record.upset_s is not None and record.moves < commissioned.FEWEST_MOVES:
            raise InputError(f"A bound on upsets needs at least {commissioned.FEWEST_MOVES} moves.")
        return as_json(await commissioned.keep(services.store, record, services.host.unix_time()))
