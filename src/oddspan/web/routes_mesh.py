"""The mesh itself: its links and routes, its missing sensors, and its batteries."""

import asyncio
import csv
import io
from collections.abc import AsyncIterator, Callable, Iterable, Sequence
from contextlib import suppress
from dataclasses import fields
from typing import Annotated, Any, Final, NamedTuple

from fastapi import APIRouter, Depends, HTTPException, Query, Response
from fastapi.responses import StreamingResponse

from oddspan.api.mesh import BatteryForecast, BatteryForecasts, MeshLink, MeshLinks, MeshRoutes, Missing
from oddspan.diagnostics.inspector import Inspector
from oddspan.exports.tables import inert
from oddspan.settings.limits import MAX_NAME_CHARS
from oddspan.web.service import Station, WebService, answer
from oddspan.web.turns import in_turn

router = APIRouter(prefix="/api")

MOST_ROWS: Final = 100_000
Offset = Annotated[int, Query(ge=0, le=2**62)]
Rows = Annotated[int, Query(ge=0, le=MOST_ROWS)]


class Inquiry(NamedTuple):
    inspector: Inspector
    about: int | None


class CsvFile(StreamingResponse):
    media_type = "text/csv"


async def _inquiry(
    station: Station,
    sensor: Annotated[str | None, Query(description="Only about this sensor or relay")] = None,
    gateway: Annotated[str | None, Query(description="Only about this gateway's mesh")] = None,
) -> Inquiry:
    if sensor is not None and gateway is not None:
        raise HTTPException(422, "give either sensor or gateway")
    kind, name = ("sensor", sensor) if gateway is None else ("gateway", gateway)
    with suppress(KeyError):
        return await _about(station, kind, name)
    await station.catch_up()
    with suppress(KeyError):
        return await _about(station, kind, name)
    raise HTTPException(404, f"the last round has no {kind} named {str(name)[:MAX_NAME_CHARS]!r}")


async def _about(station: WebService, kind: str = "", name: str | None = None) -> Inquiry:
    site, rounds = await station.ask(lambda index: (index.site, index.tracker.rounds))
    node = None if name is None else await asyncio.to_thread(site.number, name)
    if node is not None and not (site.in_use([node])[0] and (node < site.sensors) == (kind == "sensor")):
        raise KeyError(name)
    return Inquiry(
        Inspector(station.backend, station.views, site, rounds, station.charts, station.ask, in_turn), node
    )


Asked = Annotated[Inquiry, Depends(_inquiry)]


@router.get("/links", response_model=MeshLinks)
async def links(asked: Asked, poor: bool = False, offset: Offset = 0, limit: Rows = 100) -> Response:
    """The links as the gateways have measured them, the poor ones first."""
    return answer(await asked.inspector.links(asked.about, poor, offset, limit))


@router.get("/links.csv", response_class=CsvFile)
async def links_csv(station: Station) -> Response:
    """Every link, as a file that a site or a revision can use as it is."""
    links = (await _about(station)).inspector.all_links()
    site = station.backend.site

    def text(name: str) -> str:
        """A site's reader takes the apostrophes off again, unless they make another node's name."""
        if (cell := inert(name)) != name:
            with suppress(KeyError):
                while site.number(cell) >= 0:
                    cell = f"'{cell}"
        return cell

    return await _csv(MeshLink, links, text)


@router.get("/routes", response_model=MeshRoutes)
async def routes(asked: Asked) -> Response:
    """Each sensor's parent or, for one sensor, its way to the gateway."""
    return answer(await asked.inspector.routes(asked.about))


@router.get("/missing", response_model=Missing)
async def missing(asked: Asked, limit: Rows = 100) -> Response:
    """What is known of those that the last round did not hear. Each group lists `limit` of its sensors."""
    return answer(await asked.inspector.missing(asked.about, limit))


@router.get("/batteries", response_model=BatteryForecasts)
async def batteries(asked: Asked, offset: Offset = 0, limit: Rows = 100) -> Response:
    """When each battery is due for a change, the soonest first."""
    return answer(await asked.inspector.batteries(asked.about, offset, limit))


@router.get("/batteries.csv", response_class=CsvFile)
async def batteries_csv(station: Station) -> Response:
    """Every battery, with its due date."""
    return await _csv(BatteryForecast, (await _about(station)).inspector.all_batteries(), inert)


async def _csv(kind: Any, parts: AsyncIterator[Sequence[object]], text: Callable[[str], str]) -> Response:
    """The byte-order mark overrules a site's `encoding`."""

    def lines(rows: Iterable[Iterable[object]]) -> str:
        cells = ([text(cell) if isinstance(cell, str) else cell for cell in row] for row in rows)
        csv.writer(out := io.StringIO(), lineterminator="\n", quoting=csv.QUOTE_NONNUMERIC).writerows(cells)
        return out.getvalue()

    async def pieces(part: Sequence[object] | None) -> AsyncIterator[str]:
        yield "\ufeff" + ",".join(field.name for field in fields(kind)) + "\n"
        while part:
            yield await in_turn(lines, (vars(row).values() for row in part))
            part = await anext(parts, None)

    return CsvFile(pieces(await anext(parts, None)))  # A failure so far still gets its status.
