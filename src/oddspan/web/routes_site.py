"""The site, its absent sensors, the health of its mesh, and metrics."""

import asyncio
from contextlib import suppress
from dataclasses import replace

from fastapi import APIRouter, Response
from fastapi.responses import PlainTextResponse

from oddspan.api.backend import Unavailable
from oddspan.api.models import Absences, Layout, MeshHealth, SiteInfo
from oddspan.web.metrics import CONTENT_TYPE, exposition
from oddspan.web.service import Station, answer

router = APIRouter()


@router.get("/api/site", response_model=SiteInfo)
async def site(station: Station) -> Response:
    """The site's queries, gateways and stations."""
    return answer(await asyncio.to_thread(station.views.site_info, station.options.stations))


@router.get("/api/layout", response_model=Layout)
async def layout(station: Station) -> Response:
    """Where the sensors are."""
    return answer(await asyncio.to_thread(lambda: station.views.layout))


@router.get("/api/absences", response_model=Absences)
async def absences(station: Station) -> Response:
    """Since when each sensor that is absent now has been so."""
    return answer(await station.ask(lambda index: station.views.absences(index.progress.tracker)))


@router.get("/api/health", response_model=MeshHealth)
async def health(station: Station) -> Response:
    """What the hosts' meters say, which may differ a little between stations, and the batteries' reports."""
    health = await asyncio.to_thread(station.views.health, station.reports(), list(station.recent_shares))
    with suppress(Unavailable):
        health = replace(health, batteries=await station.ask(station.views.batteries))
    return answer(health)


@router.get("/metrics", response_class=PlainTextResponse)
async def metrics(station: Station) -> Response:
    """Prometheus metrics."""
    return Response(await exposition(station), media_type=CONTENT_TYPE)
