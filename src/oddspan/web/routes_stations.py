"""The one order that a cluster takes while it cannot save."""

import asyncio
from typing import Final

from fastapi import APIRouter, HTTPException, Response
from pydantic import BaseModel, ConfigDict, Field

from oddspan.api.backend import Unavailable
from oddspan.api.models import Status
from oddspan.web.access import admitted
from oddspan.web.service import Station, answer

router = APIRouter(prefix="/api")

TAKEN_S: Final = 10.0


class GoneStation(BaseModel):
    model_config = ConfigDict(extra="forbid")

    name: str = Field(max_length=32, description="The station that is gone")


@router.post("/stations/go-on-without", response_model=Status)
async def go_on_without(station: Station, request: GoneStation) -> Response:
    """The two other stations go on, as the caller vouches that neither disk was put back to an old copy.

    It needs the cluster's own token. The answer does not wait until they save.
    """
    if admitted.get().caller.name is not None:  # An old disk may not know that a user was revoked.
        raise HTTPException(403, "this needs the cluster's own token")
    try:
        async with asyncio.timeout(TAKEN_S):
            await station.backend.go_on_without(request.name)
    except TimeoutError:
        raise Unavailable("this station cannot use its store") from None
    return answer(station.alerting.stalls.status())
