"""The site, its absent sensors, the health of its mesh, and metrics."""

import asyncio
from contextlib import suppress
from dataclasses import replace
from typing import Annotated

from fastapi import APIRouter, Query, Response
from fastapi.responses import PlainTextResponse

from oddspan.api.backend import Unavailable
from oddspan.api.models import Absences, Intervals, Layout, MeshHealth, SiteInfo
from oddspan.history.views import AlarmViews
from oddspan.log.database import StoreError
from oddspan.web.absences import absences_in
from oddspan.web.metrics import CONTENT_TYPE, exposition
from oddspan.web.routes_rounds import NOT_SAVED, require_saved
from oddspan.web.service import Station, WebService, answer

router = APIRouter()

Revision = Annotated[int | None, Query(ge=0, description="By default the latest")]


@router.get("/api/site", response_model=SiteInfo)
async def site(station: Station, revision: Revision = None) -> Response:
    """The site's queries, gateways and stations."""
    views = await _under(station, revision)
    return answer(await asyncio.to_thread(views.site_info, station.options.stations))


@router.get("/api/intervals", response_model=Intervals)
async def intervals(station: Station) -> Response:
    """How long each saved round stands for."""
    former_rounds = await station.ask(lambda index: index.memory.former_rounds)
    downloads = await asyncio.to_thread(station.downloads.saved, station.backend.site)
    return answer(Intervals(former_rounds, downloads))


@router.get("/api/layout", response_model=Layout)
async def layout(station: Station, revision: Revision = None) -> Response:
    """Where the sensors are."""
    views = await _under(station, revision)
    return answer(await asyncio.to_thread(lambda: views.layout))


@router.get("/api/absences", response_model=Absences, responses=NOT_SAVED)
async def absences(
    station: Station,
    round: Annotated[
        int | None, Query(ge=0, description="A past one gives 1,000 sensors of each kind")
    ] = None,
) -> Response:
    """Since when each sensor that is absent now, or was in that round, has been so."""
    if round is not None:
        await require_saved(station, round)
        return answer(await absences_in(station, round))
    return answer(await station.ask(lambda index: station.views.absences(index.tracker)))


@router.get("/api/health", response_model=MeshHealth)
async def health(station: Station) -> Response:
    """What the hosts' meters say, which may differ a little between stations, and the batteries' reports."""
    health = replace(await station.health(), recent_shares=list(station.recent_shares))
    with suppress(Unavailable):
        health = replace(health, batteries=await station.ask(station.views.batteries))
    return answer(health)


@router.get("/metrics", response_class=PlainTextResponse)
async def metrics(station: Station) -> Response:
    """Prometheus metrics."""
    return Response(await exposition(station), media_type=CONTENT_TYPE)


async def _under(station: WebService, revision: int | None) -> AlarmViews:
    if revision is None:
        # A station whose store cannot be read still serves the page that says so.
        with suppress(StoreError):
            await asyncio.to_thread(station.backend.history)
        return station.views
    return station.views.of((await station.history_with(revision)).sites[revision])
