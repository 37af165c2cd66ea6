"""The messages of well-known servers and loggers, each as plain records.

A preset knows its envelope, and leaves it out. All that a user's codec or program has put in is kept.
"""

from collections.abc import Callable, Iterator
from contextlib import suppress
from datetime import datetime, timedelta
from decimal import Decimal
from typing import Any, Final, NamedTuple

from msgspec import structs

from oddspan.errors import UserError
from oddspan.settings.schema import Declaration

_RELATIVE_S: Final = 2**28
"""A time of SenML below this counts from the present."""
_DRIFT: Final = timedelta(seconds=30)
"""How far recent releases of ChirpStack let a gateway's clock differ from their own."""
_SENML_KEYS: Final = {"bn", "bt", "bu", "bv", "bs", "bver", "n", "t", "u", "v", "vb", "vs", "vd", "s", "ut"}


class Record(NamedTuple):
    fields: dict[str, Any]
    units: tuple[str, ...] = ()
    """Of its fields."""
    logger: tuple[str, ...] = ()
    device: str = ""
    """What tells its sender from others of the same name."""
    fault: str = ""
    """Why it is held, unless its source passes it over."""


Records = Iterator[Record | UserError]


def _uplink(decoded: Any, port: int | None, sender: str | None, **envelope: Any) -> Records:
    """Port 0 has only the network's own commands."""
    if isinstance(decoded, dict) and decoded:
        own = {f"codec.{key}" if key in envelope else key: each for key, each in decoded.items()}
        yield Record(envelope | own, device=str(sender or ""))
    elif port:
        fault = f"an uplink of {envelope['device']!r} is not decoded; give the device a codec that works"
        yield Record(envelope, device=str(sender or ""), fault=fault)


def _chirpstack(event: dict[str, Any]) -> Records:
    device = event["deviceInfo"]
    if "object" in event or "fPort" in event:
        names = {"device": device.get("deviceName"), "device_eui": device.get("devEui")}
        decoded, time = event.get("object"), _reception(event)
        yield from _uplink(decoded, event.get("fPort"), device.get("devEui"), received_at=time, **names)


def _reception(event: dict[str, Any]) -> Any:
    """Older releases pass on a gateway's own clock unchecked, and that may have started in any year."""
    time, gateways = event.get("time"), event.get("rxInfo") or ()
    with suppress(ValueError, TypeError, AttributeError):  # Nothing then shows that `time` is wrong.
        served = min(datetime.fromisoformat(each["nsTime"]) for each in gateways if "nsTime" in each)
        has_gps = any(each.get("timeSinceGpsEpoch") for each in gateways)
        if not has_gps and abs(datetime.fromisoformat(time or "") - served) > _DRIFT:
            return served.isoformat()
    return time


def _things_stack(event: dict[str, Any]) -> Records:
    """A device may lack an EUI, but its name is the only one in its application."""
    device = event["end_device_ids"]
    if (uplink := event.get("uplink_message")) and not event.get("simulated"):
        names = {"device": device.get("device_id"), "device_eui": device.get("dev_eui")}
        decoded, time = uplink.get("decoded_payload"), uplink.get("received_at")
        if decoded and (warnings := uplink.get("decoded_payload_warnings")):
            decoded = decoded | {"decoded_payload_warnings": warnings}
        sender = device.get("dev_eui") or device.get("application_ids", {}).get("application_id")
        yield from _uplink(decoded, uplink.get("f_port"), sender, received_at=time, **names)


def _csijson(message: dict[str, Any]) -> Records:
    if "clientId" in message and "state" in message:
        return
    fields, station = message["head"]["fields"], message["head"].get("environment", {})
    names, units = [each["name"] for each in fields], ("", *(each.get("units", "") for each in fields))
    logger = str(station.get("station_name", "")), str(station.get("serial_no", ""))
    for each in message["data"]:
        if len(each["vals"]) == len({*names}) == len(names):
            yield Record(
                {"TIMESTAMP": each["time"]} | dict(zip(names, each["vals"], strict=True)), units, logger
            )
        else:
            yield UserError(f"a record has {len(each['vals'])} values for {len({*names})} fields")


def _senml(pack: list[dict[str, Any]]) -> Records:
    """RFC 8428. Each base field holds until a later record replaces it."""
    base: dict[str, Any] = {}
    if vital := [key for each in pack for key in each.keys() if key.endswith("_")]:  # noqa: SIM118
        yield UserError(f"the key {vital[0]!r} must be understood, and is not")
        return
    for each in pack:
        base |= {key: each[key] for key in ("bn", "bt", "bu", "bv") if key in each}
        if "v" not in each:
            continue
        if (time := _sum(base.get("bt", 0), each.get("t", 0))) < _RELATIVE_S:
            yield UserError("its time counts from the present, but it may have waited at the broker; send bt")
            continue
        fields = {"n": base.get("bn", "") + each.get("n", ""), "t": time, "u": each.get("u", base.get("bu"))}
        value = None if each["v"] is None else _sum(base.get("bv", 0), each["v"])
        yield Record(fields | {"v": value} | {key: each[key] for key in each if key not in _SENML_KEYS})


def _sum(base: float, own: float) -> float:
    return float(Decimal(repr(base)) + Decimal(repr(own)))


class Preset(NamedTuple):
    records_of: Callable[[Any], Records]
    fits: Callable[[dict[str, Any]], bool]
    """Whether a sample's first object is of this format."""
    columns: dict[str, Any]
    """The settings that a declaration may leave out."""
    envelope: tuple[str, ...] = ()
    """The keys that need no setting."""

    def records(self, message: Any) -> list[Record | UserError]:
        try:
            return [*self.records_of(message)]
        except (LookupError, TypeError, AttributeError, ArithmeticError):
            return [UserError("this message is not in its source's format")]

    def filled(self, declared: Declaration) -> Declaration:
        own = {
            key: getattr(declared, key) or each for key, each in self.columns.items() if key != "time_column"
        }
        time_column = declared.stated.time_column or [self.columns["time_column"]]
        stated = structs.replace(declared.stated, time_column=time_column)
        return structs.replace(declared, stated=stated, **own)


_OF_AN_UPLINK: Final = (
    {"time_column": "received_at", "sensor_column": "device"},
    ("received_at", "device", "device_eui"),
)
PRESETS: Final = {
    "chirpstack": Preset(_chirpstack, lambda keys: "deviceInfo" in keys, *_OF_AN_UPLINK),
    "things-stack": Preset(_things_stack, lambda keys: "end_device_ids" in keys, *_OF_AN_UPLINK),
    "csijson": Preset(
        _csijson, lambda keys: "head" in keys or "clientId" in keys, {"time_column": "TIMESTAMP"}
    ),
    "senml": Preset(
        _senml,
        lambda keys: "bn" in keys or "n" in keys,
        {"time_column": "t", "sensor_column": "n", "value_column": "v", "unit_column": "u"},
    ),
}
