"""A JSON message as rows, each under a header of its keys. A nested key is spelt as JMESPath does."""

import math
import re
from collections.abc import Callable
from functools import cache, lru_cache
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
KEPT_HEADERS: Final = 256
_A_LEVEL: Final = re.compile(rf"{TOPIC}\[(-?[0-9]+)]")
_PLAIN: Final = str, int, float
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


def flattened(content: Any, path: str = "", cells: dict[str, Cell] | None = None) -> dict[str, Cell]:
    """They are added to any `cells`."""
    cells = {} if cells is None else cells
    if isinstance(content, dict):
        for key, each in content.items():
            if type(each) in _PLAIN:
                cells[f"{path}.{key}" if path else key] = each
            else:
                flattened(each, f"{path}.{key}" if path else key, cells)
    elif isinstance(content, list):
        for index, each in enumerate(content):
            flattened(each, f"{path}[{index}]", cells)
    else:
        cells[path] = (
            "" if content is None else str(content).lower() if isinstance(content, bool) else content
        )
    return cells


class RecordRows:
    """For one declaration. Like records share their header, which is worked out once."""

    def __init__(self, declared: Declaration) -> None:
        own = declared.sensor_column, declared.value_column, declared.unit_column, declared.temperature_column
        self._roles = [*filter(None, own), *map(str, declared.stated.time_column or ()), *declared.only]
        self._envelope = PRESETS[declared.format].envelope if declared.format in PRESETS else ()
        self._header = lru_cache(KEPT_HEADERS)(self._headed)

    def row_of(self, record: Record, cells: dict[str, Cell], origin: str) -> tuple[Header, list[Cell]]:
        """Each expression gives a further column. The keys that it names are used up, as a preset's are."""
        used = self._envelope
        for text in self._roles:
            if text not in cells:
                search, paths = _expression(text)
                found = search(origin, record.fields)
                if found is not None:
                    used += paths
                    flattened(found, text, cells)
        header, blanks = self._header(used, (*cells,), record.units, record.logger)
        row = [*cells.values()]
        for index in blanks:
            row[index] = ""
        return header, row

    def _headed(
        self, used: tuple[str, ...], keys: tuple[str, ...], units: tuple[str, ...], logger: tuple[str, ...]
    ) -> tuple[Header, list[int]]:
        """With the indices of the keys that are used up."""
        inner = tuple(path + mark for path in used for mark in ".[")
        left = tuple("" if x not in self._roles and (x in used or x.startswith(inner)) else x for x in keys)
        return Header(left, (units,) if units else (), logger), [n for n, key in enumerate(left) if not key]


@cache
def _expression(text: str) -> tuple[Callable[[str, dict[str, Any]], Any], tuple[str, ...]]:
    """A search in a topic and its fields. A key such as `time (UTC)` is none, and finds only itself."""
    try:
        parsed, paths = _compiled(text)
    except ValueError:
        return lambda origin, fields: None, ()
    level = int(found[1]) if (found := _A_LEVEL.fullmatch(text)) else None

    def search(origin: str, fields: dict[str, Any]) -> Any:
        levels = origin.split("/")
        if level is not None and TOPIC not in fields and -len(levels) <= level < len(levels):
            return levels[level]  # JMESPath would take a tenth of a message's whole time.
        return parsed.search({TOPIC: levels} | fields)

    return search, (*paths,)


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
