"""Each time that a channel's readings passed a limit."""

from typing import Annotated

from fastapi import APIRouter, Query, Response

from oddspan.api.exceedances import Exceedance
from oddspan.api.periods import period_ms
from oddspan.web.actions import UNKNOWN, sensor_number
from oddspan.web.mistakes import Moment
from oddspan.web.routes_rounds import MAX_PAGE
from oddspan.web.service import Station, answer

router = APIRouter(prefix="/api")


@router.get("/exceedances", response_model=list[Exceedance], responses=UNKNOWN)
async def exceedances(
    station: Station,
    since: Annotated[Moment | None, Query(description="Leaves out those that were over before")] = None,
    until: Annotated[Moment | None, Query(description="Leaves out those that began then or later")] = None,
    channel: str | None = None,
    sensor: Annotated[str | None, Query(description="Only those of which it is a member")] = None,
    limit: Annotated[int, Query(ge=0, description="About so many are given, and at most about 1,000")] = 100,
    members: Annotated[int | None, Query(ge=0, le=2**62, description="Names at most so many of each")] = None,
) -> Response:
    """The last to begin comes first. For the next page, pass the last one's `time` as `until`.

    A late verdict can add one, or lengthen, join or part those around its time.
    """
    station.require_serving()
    if sensor is not None:
        await station.know(sensor)
    number = None if sensor is None else sensor_number(station, sensor)

    def wanted(own_channel: str, sensors: int) -> bool:
        return channel in (None, own_channel) and (number is None or bool(sensors >> number & 1))

    span_ms = period_ms(since, until)
    return answer(await station.exceedances.page(*span_ms, wanted, min(limit, MAX_PAGE), members))
