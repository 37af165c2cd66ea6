"""A JSON message as rows, each under a header of its keys. A nested key is spelt as JMESPath does."""

import math
import re
from collections.abc import Callable, Iterator
from functools import cache
from typing import Any, Final

import jmespath
import msgspec
from jmespath.parser import ParsedResult

from oddspan.errors import UserError
from oddspan.feed.layout import Header
from oddspan.feed.meanings import Cell
from oddspan.feed.presets import PRESETS, Record
from oddspan.readings.text import shown
from oddspan.settings.schema import Declaration

TOPIC: Final = "_topic"
"""Under this key, expressions find the levels of the message's topic, or of its file's path."""
_NOT_FINITE: Final = re.compile(
    r'("(?:[^"\\]|\\.)*+")|(?<=[:,\[\s])[-+]?(?:nan(?:\(\w*\))?|inf(?:inity)?|\d+\.?\d*e\+?\d{3,})(?=\s*[,}\]])',
    re.I,
)
"""Python, C and many loggers write these, though JSON lacks them."""


def is_json(text: str) -> bool:
    return text.lstrip().startswith(("{", "["))


def documents(text: str) -> list[Any]:
    """A message may have one on each line. A UserError stands for each that is no JSON."""
    try:
        try:
            document = msgspec.json.decode(text)
        except msgspec.DecodeError:
            document = msgspec.json.decode(_NOT_FINITE.sub(_as_json, text))
        # The decoder keeps only the last of equal keys, and each key has a colon.
        is_whole = msgspec.json.encode(document).count(b":") >= text.count(":")
        return [document if is_whole else UserError(f"{shown(text)} has a key twice in one object")]
    except (msgspec.DecodeError, RecursionError) as error:
        lines = [line.strip().removesuffix(",") for line in text.split("\n") if line.strip()]
        if len(lines) > 1 and any(line[:1] + line[-1:] in ("{}", "[]") for line in lines):
            return [each for line in lines if line not in "[]" for each in documents(line)]
        return [UserError(f"{shown(text)} is not JSON: {error}")]


def _as_json(found: re.Match[str]) -> str:
    """A string stays, and so does a number whose long exponent is only padded."""
    is_finite = found[0][-1].isdigit() and math.isfinite(float(found[0]))
    return found[0] if found[1] or is_finite else "null"


def records_in(document: Any, declared: Declaration) -> list[Record | UserError]:
    """A UserError stands for each that cannot be read."""
    if isinstance(document, UserError):
        return [document]
    if declared.records and (document := _compiled(declared.records)[0].search(document)) is None:
        return [UserError(f"records = {declared.records!r} finds nothing in this message")]
    if declared.format in PRESETS:
        return [*PRESETS[declared.format].records(document)]
    return [
        Record(each)
        if isinstance(each, dict)
        else UserError(f"{shown(str(each))} is no object, so it has no time")
        for each in (document if isinstance(document, list) else [document])
    ]


def flattened(content: Any, path: str = "") -> Iterator[tuple[str, Cell]]:
    if isinstance(content, dict):
        for key, each in content.items():
            if type(each) in (str, int, float):
                yield f"{path}.{key}" if path else key, each
            else:
                yield from flattened(each, f"{path}.{key}" if path else key)
    elif isinstance(content, list):
        for index, each in enumerate(content):
            yield from flattened(each, f"{path}[{index}]")
    else:
        yield path, "" if content is None else str(content).lower() if isinstance(content, bool) else content


def row_of(
    record: Record, cells: dict[str, Cell], declared: Declaration, origin: str
) -> tuple[Header, list[Cell]]:
    """Each expression gives a further column. The keys that it names are used up, as are a preset's own."""
    own = declared.sensor_column, declared.value_column, declared.unit_column, declared.temperature_column
    roles = [*filter(None, own), *map(str, declared.stated.time_column or ()), *declared.only]
    used = [*PRESETS[declared.format].envelope] if declared.format in PRESETS else []
    for text in (each for each in roles if each not in cells):
        search, paths = _expression(text)
        if (found := search({TOPIC: origin.split("/")} | record.fields)) is not None:
            used += paths
            cells |= flattened(found, text)
    inner = tuple(path + mark for path in used for mark in ".[")
    keys = (("" if key not in roles and (key in used or key.startswith(inner)) else key) for key in cells)
    header = Header(
        tuple(keys) if used else (*cells,), (record.units,) if record.units else (), record.logger
    )
    return header, [cell if key else "" for key, cell in zip(header.cells, cells.values(), strict=True)]


@cache
def _expression(text: str) -> tuple[Callable[[Any], Any], list[str]]:
    """A key such as `time (UTC)` is none, and finds only itself."""
    try:
        parsed, paths = _compiled(text)
    except ValueError:
        return lambda fields: None, []
    return parsed.search, paths


@cache
def _compiled(text: str) -> tuple[ParsedResult, list[str]]:
    """With the keys that it names."""
    parsed = jmespath.compile(text)
    return parsed, _paths(parsed.parsed)


def _paths(node: Any) -> list[str]:
    if not isinstance(node, dict):
        return []
    if node["type"] == "field":
        return [node["value"]]
    children = [_paths(each) for each in node["children"]]
    if node["type"] == "subexpression" and all(each["type"] == "field" for each in node["children"]):
        return [".".join(each[0] for each in children)]
    is_a_chain = node["type"] == "subexpression" or "projection" in node["type"] or node["type"] == "pipe"
    return [path for each in children[: 1 if is_a_chain else None] for path in each]
