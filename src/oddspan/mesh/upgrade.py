"""What a node keeps when new firmware gives it new routes: all that it has recorded, learned and spent.

Flash is an array of fields. Those named here keep their places and their forms in every version, so they can
be read from a flash whose routes no longer decode.
"""

from typing import Final

import msgspec
from msgspec import Raw

from oddspan.mesh.gateway.shifts import GatewayFlash
from oddspan.mesh.routes import Flash

_LASTING: Final = {
    Flash: {"calibration", "learner", "meter", "archive", "is_lively", "news", "last_round", "medians"},
    GatewayFlash: {"wear", "spent", "logbook", "medians"},
}


def upgraded(former: bytes, fresh: bytes, is_gateway: bool) -> bytes:
    """The fresh flash, with the lasting fields of the former unless that is damaged."""
    kind = GatewayFlash if is_gateway else Flash
    try:
        old, new = (msgspec.msgpack.decode(each, type=list[Raw]) for each in (former, fresh))
        for place, (name, field) in enumerate(zip(kind.__struct_fields__, old, strict=False)):
            if name in _LASTING[kind]:
                new[place] = field
        msgspec.msgpack.decode(merged := msgspec.msgpack.encode(new), type=kind)
    except msgspec.DecodeError:
        return fresh
    return merged
