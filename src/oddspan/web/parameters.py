"""Refuses a parameter that a route would pass over, since its answer would look like a filtered one."""

from typing import Final

from fastapi import Request

from oddspan.errors import UserError

_OF_THE_GUARD: Final = "token"
_REPEATABLE: Final = {("/api/sensor/trend", "beside"), ("/api/archive", "sensor")}
_LONGEST_NAME: Final = 60


async def require_known_parameters(request: Request) -> None:
    route = request.scope["route"].dependant
    known = [each.alias for part in (*route.dependencies, route) for each in part.query_params]
    for name in request.query_params:
        if name not in (*known, _OF_THE_GUARD):
            takes = ", ".join(known) or "none"
            raise UserError(f"{name[:_LONGEST_NAME]} is not a parameter of this request, which takes {takes}")
        if len(request.query_params.getlist(name)) > 1 and (request.url.path, name) not in _REPEATABLE:
            raise UserError(f"{name} may be given only once")
