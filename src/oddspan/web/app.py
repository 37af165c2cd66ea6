"""The HTTP interface of one station."""

import asyncio
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from importlib.metadata import version
from pathlib import Path

from fastapi import Depends, FastAPI, Request, Response
from fastapi.exceptions import RequestValidationError
from fastapi.middleware.cors import CORSMiddleware
from fastapi.responses import FileResponse
from fastapi.staticfiles import StaticFiles

from oddspan.api.backend import Backend, Unavailable, WebOptions
from oddspan.api.headers import STALE
from oddspan.api.models import Problem
from oddspan.errors import UserError
from oddspan.log.database import StoreError
from oddspan.paging.service import Alerting
from oddspan.runtime.tasks import background
from oddspan.web import (
    routes_alarms,
    routes_archive,
    routes_exceedances,
    routes_fetches,
    routes_mesh,
    routes_revisions,
    routes_rounds,
    routes_site,
    routes_stations,
    routes_trends,
    routes_users,
    routes_works,
)
from oddspan.web.allowance import Allowance
from oddspan.web.guard import Guard, StationOrigins
from oddspan.web.mistakes import in_words
from oddspan.web.parameters import require_known_parameters
from oddspan.web.service import WebService, answer, mark_if_stale, unavailable
from oddspan.web.stopping import Leaving, Stopping

STATIC = Path(__file__).with_name("static")


def create_app(backend: Backend, options: WebOptions, alerting: Alerting) -> FastAPI:
    service = WebService(backend, options, alerting)

    @asynccontextmanager
    async def lifespan(_: FastAPI) -> AsyncIterator[None]:
        work = background(service.run())
        try:
            yield
        finally:
            work.cancel()
            await asyncio.wait([work])

    app = FastAPI(
        title="oddspan",
        summary="Exact outliers across a sensor mesh, round by round",
        version=version("oddspan"),
        lifespan=lifespan,
        dependencies=[Depends(require_known_parameters), Depends(mark_if_stale)],
        # FastAPI's own pages load their scripts from another site.
        docs_url=None,
        redoc_url=None,
        generate_unique_id_function=lambda route: route.name,
        responses={
            401: {"model": Problem, "description": "The request needs a token that is valid"},
            403: {"model": Problem, "description": "The token's role does not allow this"},
            422: {"model": Problem, "description": "A parameter is wrong"},
            503: {"model": Problem, "description": "This station cannot answer now; try another"},
        },
    )
    app.state.service = service
    parts = (
        routes_rounds,
        routes_alarms,
        routes_exceedances,
        routes_archive,
        routes_trends,
        routes_fetches,
        routes_revisions,
        routes_works,
        routes_users,
        routes_site,
        routes_stations,
        routes_mesh,
    )
    for part in parts:
        app.include_router(part.router)
    app.mount("/static", StaticFiles(directory=STATIC))

    async def dashboard(_: Request) -> Response:
        return FileResponse(STATIC / "index.html")

    # A plain route refuses no parameter. Mailers and sign-on proxies add their own to a link.
    app.add_route("/", dashboard, include_in_schema=False)

    @app.exception_handler(Unavailable)
    @app.exception_handler(StoreError)
    async def unable(_: Request, error: Exception) -> Response:
        return unavailable(str(error))

    @app.exception_handler(UserError)
    async def unfit(_: Request, error: UserError) -> Response:
        return answer(Problem(str(error)), 422)

    @app.exception_handler(RequestValidationError)
    async def invalid(_: Request, error: RequestValidationError) -> Response:
        return answer(Problem(in_words(error.errors())), 422)

    stations = StationOrigins(options.stations)
    app.add_middleware(Allowance, routes=[route for part in parts for route in part.router.routes])
    app.add_middleware(Leaving)
    app.add_middleware(Guard, stations=stations, station=service)
    app.add_middleware(Stopping)  # The guard waits too: for a body, or to catch up on a new token.
    app.add_middleware(
        CORSMiddleware,
        allow_origins=stations,
        allow_methods=["GET", "POST"],
        allow_headers=["Authorization", "Idempotency-Key", "Last-Event-ID"],
        expose_headers=[STALE, "WWW-Authenticate"],
    )
    return app
