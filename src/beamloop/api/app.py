"""The HTTP application: its routes, and the status that each kind of error gets."""

from importlib.metadata import version

from fastapi import FastAPI, Request, Response
from fastapi.exceptions import RequestValidationError
from starlette.exceptions import HTTPException
from starlette.requests import ClientDisconnect

from beamloop.api.commissioning.routes import add_commissioning_routes
from beamloop.api.completeness import add_completeness_routes
from beamloop.api.conditions.routes import add_condition_routes
from beamloop.api.dashboard import add_dashboard
from beamloop.api.display import add_display_routes, add_insight_routes
from beamloop.api.documents import Problem
from beamloop.api.live.viewer import LiveViewer, add_live_routes
from beamloop.api.logbook.routes import add_logbook_routes
from beamloop.api.metrics import add_metrics
from beamloop.api.quality import add_quality_routes
from beamloop.api.routes import add_command_routes, add_result_routes
from beamloop.api.schema import Routes, as_json, problem
from beamloop.api.services import Services
from beamloop.api.shots import ShotRoutes
from beamloop.api.trials.trials import Trials, add_trial_routes
from beamloop.api.user_metrics import add_user_metric_routes
from beamloop.control.reasons import Rejected
from beamloop.errors import BeamloopError, InputError, WrongRequest


def make_app(services: Services, trials: Trials, live: LiveViewer, shots: ShotRoutes) -> FastAPI:
    # FastAPI's own documentation pages are off, because they load their scripts from the internet.
    app = FastAPI(title="beamloop", version=version("beamloop"), docs_url=None, redoc_url=None)
    routes = Routes(app)
    add_result_routes(routes, services)
    add_command_routes(routes, services)
    add_condition_routes(routes, services.watcher)
    add_logbook_routes(routes, services)
    add_trial_routes(routes, services, trials)
    add_commissioning_routes(routes, services)
    add_display_routes(routes, services)
    add_insight_routes(routes, services, live)
    add_live_routes(routes, live)
    add_completeness_routes(routes, services)
    add_quality_routes(routes, services)
    add_user_metric_routes(routes, services)
    shots.add_to(routes)
    add_metrics(app, services)
    add_dashboard(app)

    @app.exception_handler(BeamloopError)
    async def failed(_: Request, error: BeamloopError) -> Response:
        return problem(400 if isinstance(error, InputError | WrongRequest) else 503, str(error))

    @app.exception_handler(Rejected)
    async def rejected(_: Request, error: Rejected) -> Response:
        return as_json(Problem(str(error), error.code), 400)

    @app.exception_handler(404)
    async def absent(request: Request, error: HTTPException) -> Response:
        no_route = f"There is no {request.url.path}. Check the address; /openapi.json lists the routes."
        return problem(404, error.detail if "route" in request.scope else no_route)

    @app.exception_handler(RequestValidationError)
    async def malformed(_: Request, error: RequestValidationError) -> Response:
        return problem(400, " ".join(f"{each['loc'][1]}: {each['msg']}." for each in error.errors()))

    @app.exception_handler(ClientDisconnect)
    async def abandoned(_: Request, __: ClientDisconnect) -> Response:
        return problem(400, "The request was cut short.")

    return app
