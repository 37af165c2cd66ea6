"""Every sensor's medians, for the life of the site."""

import asyncio
from collections.abc import AsyncIterator, Iterator
from typing import TYPE_CHECKING, Annotated, Final, Literal

from fastapi import APIRouter, Query, Request, Response
from fastapi.responses import StreamingResponse

from oddspan.api.archive import ArchiveQuery, Form
from oddspan.api.periods import period_ms
from oddspan.web.actions import UNKNOWN, sensor_number
from oddspan.web.allowance import reckon
from oddspan.web.mistakes import Moment
from oddspan.web.service import Station

if TYPE_CHECKING:
    import polars as pl

    from oddspan.archive.store import ArchiveStore

router = APIRouter(prefix="/api")

_PIECE_CELLS: Final = 40_000
_LEAST_ROWS: Final = 16
"""A wide table costs more for each column than for each cell."""
_MEDIA_TYPES: Final = {"json": "application/json", "csv": "text/csv"}


@router.get(
    "/archive",
    response_model=list[dict[str, str | float | None]],
    responses={200: {"content": {"text/csv": {}}}, **UNKNOWN},
)
async def archive(
    station: Station,
    request: Request,
    sensor: Annotated[list[str] | None, Query(description="Repeat it for several")] = None,
    channel: Annotated[str | None, Query(description="With neither, all sensors are given")] = None,
    since: Moment | None = None,
    until: Annotated[Moment | None, Query(description="Not included")] = None,
    interval: Annotated[str, Query(description="Such as 4h, 1d, 1w, 1mo or 1y")] = "4h",
    form: Form = "long",
    compensated: Annotated[bool, Query(description="Less each sensor's baseline")] = False,
    format: Literal["json", "csv"] = "json",
) -> Response:
    """The sensors' medians, in the order of their times, as one table of any length.

    A `long` table has `sensor`, `time`, `value` and `temperature`. A `wide` one has `time` and a column for
    each sensor. The table of `gaps` has `sensor`, `time` and `reason`. In JSON, each row is an object.
    """
    station.require_serving()
    span_ms = period_ms(since, until)
    query = ArchiveQuery(tuple(sensor or ()), channel, *span_ms, interval, form, compensated)
    await station.know(*query.sensors)
    await asyncio.to_thread(lambda: [sensor_number(station, name) for name in query.sensors])

    def begin(store: "ArchiveStore") -> Iterator[bytes]:
        from oddspan.archive.named import LogMedians
        from oddspan.archive.query import answering, part_bytes

        history = station.backend.history()
        reckon(request, part_bytes(len(query.sensors) or history.site.sensors))
        return _pieces(answering(LogMedians(store, history), query), format)

    pieces, first = station.archive.in_steps(begin), b""
    while not first:
        first = await anext(pieces)

    async def body() -> AsyncIterator[bytes]:
        yield first
        async for piece in pieces:
            yield piece

    return StreamingResponse(body(), media_type=_MEDIA_TYPES[format])


def _pieces(parts: Iterator["pl.DataFrame | None"], format: str) -> Iterator[bytes]:
    """All are empty until the query has proved to be sound."""
    from oddspan.archive.query import with_text_times

    separator, has_begun = "", False
    for part in parts:
        if part is None:
            yield b""
            continue
        if not has_begun:
            has_begun = True
            yield part.clear().write_csv().encode() if format == "csv" else b"["
        for rows in map(with_text_times, part.iter_slices(max(_PIECE_CELLS // part.width, _LEAST_ROWS))):
            text = (
                rows.write_csv(include_header=False)
                if format == "csv"
                else separator + rows.write_json()[1:-1]
            )
            separator = ","
            yield text.encode()
    if format == "json":
        yield b"]"
