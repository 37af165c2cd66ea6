"""What processes say to each other, in a form that can be recorded and compared.

python -m harness.wire    records it for the present protocol version. Never do so for one that is released.
"""

import json
from pathlib import Path

import msgspec
import numpy as np
from msgspec import inspect

from oddspan.alarms.findings import Finding, Findings, FindingsPart, Paged, Started
from oddspan.alarms.judge import JudgeState
from oddspan.alarms.notes import ClockNote, Content, FedClockNote
from oddspan.api.holdings import Borrowing, Lending
from oddspan.api.users import Accounts
from oddspan.detect import exact
from oddspan.detect.limits import Limit
from oddspan.detect.query import COUNT, HIGHEST, LOWEST, NAMES, VALUES, ChannelQuery, Lane, Query, Zone
from oddspan.detect.summary import decode_summary, encode_summary, summarize
from oddspan.log.decision import Decision
from oddspan.log.messages import ClockSample, Message
from oddspan.net.admission import PROTOCOL_VERSION
from oddspan.protocol.hostlink import HostToStation, StationToHost
from oddspan.protocol.messages import GatewayToStation, StationToGateway

RECORDS = Path(__file__).parents[1] / "tests/net/wire"
KINDS = {
    "between stations": Message | ClockSample | Borrowing | Lending,
    "gateway to station": GatewayToStation,
    "station to gateway": StationToGateway,
    "host to station": HostToStation,
    "station to host": StationToHost,
    "notes": Content | Findings | FindingsPart | Started | Paged | ClockNote | FedClockNote,
    "users": Accounts,
    "finding": Finding,
    "checkpoint": JudgeState,
}
_RECORDED = inspect.StructType, inspect.NamedTupleType, inspect.DataclassType
_SEQUENCES = inspect.ListType, inspect.SetType, inspect.FrozenSetType, inspect.VarTupleType


def shape(kind):
    """All about a type that decides which bytes decode as it. Fields that go by place have no names."""
    if isinstance(kind, inspect.Metadata):
        return shape(kind.type)
    if isinstance(kind, _RECORDED):
        closed = isinstance(kind, inspect.NamedTupleType)
        by_place = closed or getattr(kind, "array_like", False)
        fields = {
            str(place) if by_place else each.encode_name: [shape(each.type), each.required]
            for place, each in enumerate(kind.fields)
        }
        form = "tuple" if closed else "array" if by_place else "map"
        return {"form": form, "tag": getattr(kind, "tag", None), "fields": fields}
    if isinstance(kind, inspect.UnionType):
        return {"one of": [shape(each) for each in kind.types]}
    if isinstance(kind, inspect.LiteralType):
        return {"one of": [repr(each) for each in kind.values]}
    if isinstance(kind, inspect.EnumType):
        return {"one of": [repr(each.value) for each in kind.cls]}
    if isinstance(kind, _SEQUENCES):
        return {"form": "list", "fields": {"item": [shape(kind.item_type), True]}}
    if isinstance(kind, inspect.DictType | inspect.TupleType):
        is_dict = isinstance(kind, inspect.DictType)
        parts = (kind.key_type, kind.value_type) if is_dict else kind.item_types
        return {
            "form": "dict" if is_dict else "tuple",
            "fields": {str(n): [shape(each), True] for n, each in enumerate(parts)},
        }
    return type(kind).__name__


def extends(new, old):
    """Whether processes with these two shapes read each other, so long as no new choice is used."""
    if new == old:
        return True
    if isinstance(new, dict) and "one of" in new:
        choices = old["one of"] if isinstance(old, dict) and "one of" in old else [old]
        return all(any(extends(each, choice) for each in new["one of"]) for choice in choices)
    if not (isinstance(new, dict) and isinstance(old, dict)) or {**new, "fields": 0} != {**old, "fields": 0}:
        return False
    added = [required for name, (_, required) in new["fields"].items() if name not in old["fields"]]
    kept = (
        name in new["fields"] and extends(new["fields"][name][0], each) and new["fields"][name][1] == required
        for name, (each, required) in old["fields"].items()
    )
    return all(kept) and not any(added) and not (added and new["form"] == "tuple")


def without(shape, path):
    """The shape less the field at this path. It must have a default, which the other process then takes."""
    if not isinstance(shape, dict):
        return shape
    if "one of" in shape:
        return {"one of": [without(each, path) for each in shape["one of"]]}
    (name, *rest), fields = path, dict(shape["fields"])
    if name in fields:
        inner, required = fields.pop(name)
        assert rest or not required
        fields |= {name: [without(inner, rest), required]} if rest else {}
    return shape | {"fields": fields}


def samples(kind):
    """Plain values that fill every field of a type, one for each of its choices."""
    if isinstance(kind, inspect.Metadata):
        return samples(kind.type)
    if isinstance(kind, inspect.UnionType):
        filled = [each for each in kind.types if not isinstance(each, inspect.NoneType)]
        return [sample for each in filled for sample in samples(each)]
    if isinstance(kind, _RECORDED):
        fields, tag = (
            {each.encode_name: samples(each.type)[0] for each in kind.fields},
            getattr(kind, "tag", None),
        )
        if isinstance(kind, inspect.NamedTupleType) or getattr(kind, "array_like", False):
            return [[*([] if tag is None else [tag]), *fields.values()]]
        return [fields if tag is None else {kind.tag_field: tag, **fields}]
    if isinstance(kind, _SEQUENCES):
        return [samples(kind.item_type)]
    if isinstance(kind, inspect.TupleType):
        return [[samples(each)[0] for each in kind.item_types]]
    if isinstance(kind, inspect.DictType):
        key = samples(kind.key_type)[0]
        return [{tuple(key) if isinstance(key, list) else key: samples(kind.value_type)[0]}]
    if isinstance(kind, inspect.LiteralType | inspect.EnumType):
        return [kind.values[0] if isinstance(kind, inspect.LiteralType) else next(iter(kind.cls)).value]
    if isinstance(kind, inspect.IntType):
        return [max(1, kind.ge or 0)]
    if isinstance(kind, inspect.DateTimeType):
        return ["2027-03-02T08:30:00Z"]
    plain = {inspect.FloatType: 0.5, inspect.StrType: "a", inspect.BytesType: b"b", inspect.BoolType: True}
    return [plain.get(type(kind))]


def coded():
    """The messages that have bit codes of their own, from fixed readings."""
    steps = np.random.RandomState(0).normal(0, 60, 400).round()
    limits = (Limit("high", 150),)
    zones = (
        Zone(LOWEST, -101, NAMES),
        Zone(-100, -51, VALUES),
        Zone(-50, 49, COUNT, 10),
        Zone(50, HIGHEST, NAMES),
    )
    query = Query(
        (
            Lane(zones, 4, 64, 200, 2, ((0, 9),), ((7, 0),), limits),
            Lane((Zone(LOWEST, HIGHEST, NAMES),), 4, 4, 2),
        )
    )
    summary = summarize(query, [(sensor, sensor % 3 // 2, int(value)) for sensor, value in enumerate(steps)])
    verdict = exact.verdict(steps, ChannelQuery(3, 20, 5, limits))
    decision = Decision(9, "partial", None, 940, 400, [(400, 405)], [(405, 406)], [verdict])
    return {
        "query": query.encode(),
        "summary": encode_summary(query, summary, wired=True),
        "round": decision.encode(),
    }


def recoded(messages):
    """Those of `coded`, decoded and encoded again."""
    query = Query.decode(messages["query"])
    summary = encode_summary(query, decode_summary(query, messages["summary"]), wired=True)
    return {"query": query.encode(), "summary": summary, "round": Decision.decode(messages["round"]).encode()}


def record():
    types = {name: inspect.type_info(kind) for name, kind in KINDS.items()}
    return {
        "shapes": {name: shape(kind) for name, kind in types.items()},
        "messages": {
            name: [msgspec.msgpack.encode(each).hex() for each in samples(kind)]
            for name, kind in types.items()
        },
        "coded": {name: body.hex() for name, body in coded().items()},
    }


if __name__ == "__main__":
    RECORDS.mkdir(exist_ok=True)
    parts = (
        f'"{part}": {{\n' + ",\n".join(f"{json.dumps(k)}: {json.dumps(v)}" for k, v in each.items()) + "\n}"
        for part, each in record().items()
    )
    (RECORDS / f"{PROTOCOL_VERSION}.json").write_text("{\n" + ",\n".join(parts) + "\n}\n")
