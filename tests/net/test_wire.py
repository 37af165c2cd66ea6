"""The wire changes only with the protocol version, and only so that the version before can follow."""

import json
from functools import reduce
from typing import Literal, NamedTuple

import msgspec
import pytest
from msgspec import defstruct, inspect

from harness import wire
from oddspan.net.admission import PROTOCOL_VERSION

RECORDS = {int(path.stem): json.loads(path.read_text()) for path in wire.RECORDS.glob("*.json")}
DROPPED = {(3, "host to station"): [["life"]], (3, "station to host"): [["first_life"]]}
"""By version and message, the fields that the next version has dropped on purpose."""
ONLY_READ = {(2, "checkpoint")}
"""The next version reads these, but saves its own in a field that this one does not know."""


@pytest.mark.parametrize("part", ["shapes", "coded"])
def test_the_wire_is_as_it_was_recorded_for_this_version(part):
    """If this version is released, raise PROTOCOL_VERSION. Then run `python -m harness.wire`."""
    assert wire.record()[part] == RECORDS[PROTOCOL_VERSION][part]


@pytest.mark.parametrize("version", range(max(PROTOCOL_VERSION - 1, 1), PROTOCOL_VERSION + 1))
def test_the_messages_of_this_version_and_the_one_before_are_understood(version):
    recorded, shapes = RECORDS[version], wire.record()["shapes"]
    for name, messages in recorded["messages"].items():
        assert all(msgspec.msgpack.decode(bytes.fromhex(each), type=wire.KINDS[name]) for each in messages)
        old = reduce(wire.without, DROPPED.get((version, name), ()), recorded["shapes"][name])
        assert (version, name) in ONLY_READ or wire.extends(shapes[name], old), name
    coded = {name: bytes.fromhex(body) for name, body in recorded["coded"].items()}
    assert wire.recoded(coded)["round"] == coded["round"]


def struct(*fields, **options):
    return defstruct("Message", fields, **options)


@pytest.mark.parametrize(
    ("old", "new", "is_safe"),
    [
        (struct(("a", int)), struct(("a", int), ("b", int, 0)), True),
        (struct(("a", int), array_like=True), struct(("z", int), ("b", str, ""), array_like=True), True),
        (Literal["a"], Literal["a", "b"], True),
        (struct(("a", int)), struct(("a", int), ("b", int)), False),
        (struct(("a", int)), struct(("z", int)), False),
        (struct(("a", int), ("b", int, 0)), struct(("a", int)), False),
        (struct(("a", int), ("b", int)), struct(("a", int)), False),
        (list[struct(("a", int))], list[struct(("a", str))], False),
        (struct(("a", int), tag="x"), struct(("a", int), tag="y"), False),
        (NamedTuple("Pair", [("a", int)]), NamedTuple("Pair", [("a", int), ("b", int)]), False),
        (Literal["a", "b"], Literal["a"], False),
    ],
)
def test_a_change_that_the_version_before_cannot_follow_is_caught(old, new, is_safe):
    assert wire.extends(*(wire.shape(inspect.type_info(each)) for each in (new, old))) == is_safe
