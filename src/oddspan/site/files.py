"""The files of a site that a revision holds, packed so that they outlast any edit of the folder."""

import hashlib
import io
import re
import tomllib
import zlib
from collections.abc import Collection, Mapping
from contextlib import suppress
from decimal import Decimal
from functools import lru_cache
from pathlib import Path
from typing import Final, Literal, Self, get_args

import tomli_w
from msgspec import Struct

from oddspan.errors import UserError
from oddspan.readings.roster import find_per_kelvin
from oddspan.readings.table import Table
from oddspan.readings.text import as_text, open_text
from oddspan.settings import limits
from oddspan.settings.file import read_settings
from oddspan.site.held import HeldFile

FileName = Literal["site.toml", "sensors.csv", "gateways.csv", "links.csv"]
REVISED: Final[tuple[FileName, ...]] = get_args(FileName)
SCRIPT: Final = "revisions"


class SiteFiles(Struct, frozen=True, array_like=True):
    """Readings and events are not among them: those are the world's, and no operator's to revise."""

    folder_name: str
    """It names a site whose site.toml does not."""
    packed: dict[FileName, bytes]
    """Each file's bytes, compressed with zlib."""

    @classmethod
    def read(cls, folder_name: str, paths: Mapping[str, Path]) -> Self:
        try:
            contents = {name: paths[name].read_bytes() for name in REVISED if name in paths}
        except OSError as error:
            raise UserError(f"{error.filename}: {error.strerror}") from None
        return cls(folder_name, {name: zlib.compress(content, 3) for name, content in contents.items()})

    @property
    def digest(self) -> bytes:
        parts = (name.encode() + hashlib.sha256(data).digest() for name, data in sorted(self.packed.items()))
        return hashlib.sha256(b"".join(parts)).digest()

    def replacing(self, paths: Mapping[str, Path]) -> "SiteFiles":
        return SiteFiles(self.folder_name, self.packed | self.read("", paths).packed)

    def reading_as(self, other: "SiteFiles", keys: Collection[str]) -> "SiteFiles":
        """With these of the other's `[readings]`. If nothing else differs, its comments come along."""
        own, theirs = (
            tomllib.loads(files.content("site.toml").decode("utf-8-sig"), parse_float=Decimal)
            for files in (self, other)
        )
        readings = {key: value for key, value in own.pop("readings", {}).items() if key not in keys}
        readings |= {key: value for key, value in theirs.get("readings", {}).items() if key in keys}
        own |= {"readings": readings} if readings else {}
        toml = other.packed["site.toml"] if own == theirs else zlib.compress(tomli_w.dumps(own).encode(), 3)
        return SiteFiles(self.folder_name, self.packed | {"site.toml": toml})

    def content(self, name: FileName) -> bytes:
        unpacker = zlib.decompressobj()
        try:
            content = unpacker.decompress(self.packed[name], limits.MAX_TABLE_BYTES + 1)
        except zlib.error as error:
            raise UserError(f"{name} cannot be unpacked: {error}") from None
        if not unpacker.eof:
            raise UserError(f"{name} is cut short, or larger than {limits.MAX_TABLE_BYTES:,} bytes")
        return content

    def legible(self) -> "SiteFiles":
        """Version 0.1.0 saved tables in Windows-1252 without an `encoding`. Those become UTF-8."""
        packed = dict(self.packed)
        for name in packed.keys() - {"site.toml"}:
            content = self.content(name)
            try:
                as_text(io.BytesIO(content), None).read()
            except UnicodeError:
                packed[name] = zlib.compress(content.decode("cp1252", "replace").encode(), 3)
        return SiteFiles(self.folder_name, packed)

    def without_slopes(self) -> "SiteFiles":
        """Until 0.4.0 a column `per_kelvin` was passed over. It gets a heading for which that still holds."""
        with suppress(KeyError, UserError):  # A generated site has no table, and opening one names a fault.
            settings = read_settings(HeldFile.of("site.toml", self.content("site.toml")), self.folder_name)
            sensors = _without_slopes(self.packed["sensors.csv"], settings.readings.encoding)
            return SiteFiles(self.folder_name, self.packed | {"sensors.csv": sensors})
        return self

    def held(self) -> dict[str, Path]:
        return {name: HeldFile.of(name, self.content(name)) for name in self.packed}


@lru_cache(1)
def _without_slopes(packed: bytes, encoding: str | None) -> bytes:
    files = SiteFiles("", {"sensors.csv": packed})
    path = (files if encoding else files.legible()).held()["sensors.csv"]
    table = Table(path, ["sensor", "channel", "x", "y", "z"], encoding)
    find_per_kelvin(table)
    if not table.has("per_kelvin"):
        return packed
    with open_text(path, encoding) as file:
        lines = list(file)
    head = slice(table.header_row - 1, table.header_row + "".join(table.header).count("\n"))
    lines[head] = (re.sub("(?i)kelvin", "unread", line) for line in lines[head])
    return zlib.compress("".join(lines).encode("utf-8-sig"), 3)


def read_script(folder: Path) -> dict[int, dict[str, Path]]:
    """The files of each `revisions/ROUND/`, by rising round."""
    script: dict[int, dict[str, Path]] = {}
    for step in _listed(folder / SCRIPT) if (folder / SCRIPT).exists() else []:
        if not (step.name.isdecimal() and int(step.name) < limits.MAX_ROUNDS):
            raise UserError(f"{step} must be a folder that is named after a round, such as 120")
        if int(step.name) in script:
            raise UserError(f"{step.parent} has two folders for round {int(step.name)}; keep one")
        paths = script[int(step.name)] = {path.name.lower(): path for path in _listed(step)}
        for name in paths.keys() - set(REVISED):
            raise UserError(f"{paths[name]} would not be read; a revision holds {', '.join(REVISED)}")
    return dict(sorted(script.items()))


def _listed(folder: Path) -> list[Path]:
    try:
        return sorted(path for path in folder.iterdir() if not path.name.startswith("."))
    except OSError as error:
        raise UserError(f"{folder}: {error.strerror}") from None
