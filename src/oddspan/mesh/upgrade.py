"""What a node keeps of its flash when its host starts again.

If new firmware gives it new routes, it keeps all that it has recorded, learned and spent.
Flash is an array of fields. Those named here keep their places and their forms in every version, so they can
be read from a flash whose routes no longer decode.
"""

from typing import Final

import msgspec
from msgspec import Raw

from oddspan.mesh.gateway.shifts import GatewayFlash
from oddspan.mesh.routes import Flash

_LASTING: Final = {
    Flash: {"calibration", "learner", "meter", "archive", "is_lively", "news", "last_round"},
    GatewayFlash: {"wear", "spent", "logbook"},
}


def without_plans(flash: bytes) -> bytes:
    """A sensor's. Its host may play rounds again, and a gateway would name other plans after them."""
    try:
        fields = msgspec.msgpack.decode(flash, type=list[Raw])
    except msgspec.DecodeError:  # It is empty, as for a sensor without a path, or else its boot judges it.
        return flash
    named = zip(Flash.__struct_fields__, fields, strict=False)
    return msgspec.msgpack.encode([None if name in ("plan", "briefing") else own for name, own in named])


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
