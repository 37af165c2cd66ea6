"""Numbers as people and spreadsheets write them.

Most cells can be read in only one way: `1,5`, `1.5`, `1.234,5`, `1 234.5`. The exceptions are `1,234` and
`1.234`, where a wrong guess is a factor of 1,000. Their mark is decimal if another cell shows it so and
none uses the other mark, and groups thousands only if a cell such as `1.234,5` proves it. All else is
refused, unless the site states its decimal mark.
"""

import re
from collections.abc import Sequence
from typing import Final, Literal

import numpy as np
from numpy.typing import NDArray

from oddspan.settings.schema import how_to_set

EMPTY: Final = frozenset({"", "nan", "na", "n/a", "#n/a", "null", "none", "-", "–", "—"})
SET_MARK: Final = f'{how_to_set(decimal_mark=".")}, or "," if decimals follow a comma'
NOT_A_NUMBER: Final = "is not a number"
_TWO_WAYS: Final = re.compile(r"[+-]?[1-9]\d{0,2}[.,]\d{3}")
_MAY_BE_TWO_WAYS: Final = re.compile(r"\.\d{3}\b(?<!\d{4}\.\d{3})(?<!\b0\.\d{3})")
_PLAIN: Final = re.compile(r"[+-]?(\d+[.,]?\d*|[.,]\d+)(e[+-]?\d+)?|[+-]?inf(inity)?")
_GROUPED: Final = re.compile(
    r"[+-]?[1-9]\d{0,2}(?P<group>[.,'’ ])\d{3}((?P=group)\d{3})*(?!(?P=group))([.,]\d*)?"
)
_SPELLING: Final = str.maketrans({"−": "-", "\xa0": " ", "\u202f": " ", "\u2009": " "})
_OTHER: Final = {".": ",", ",": "."}

Use = tuple[Literal["decimal", "group", "unclear"], str]


class BadNumber(ValueError):
    def __init__(self, index: int, cause: str) -> None:
        self.index, self.cause = index, cause


class Numerals:
    """Reads the numbers of one file, remembering how it has used each mark."""

    def __init__(
        self, separator: str, stated_mark: str | None = None, missing: Sequence[str | float] = ()
    ) -> None:
        self._empty = EMPTY | {_tidy(each) for each in missing if isinstance(each, str)}
        self._usual, self._stated = "," if separator == ";" else ".", stated_mark
        self._csv = separator == ","
        self._first: dict[Use, str] = {}
        """The first cell with each use."""
        self._taken: dict[str, str] = {}
        """What the mark of an unclear cell was replaced with. A later batch must not change that."""

    @property
    def proved(self) -> bool:
        return bool(self._stated) or any(use != "unclear" for use, _ in self._first)

    def unproved(self, even_in_csv: bool = False) -> str:
        """Once all is read: the doubt about a mark that nothing has shown to be decimal, if there is one.

        Where commas part the cells, a point is decimal by convention.
        """
        if self.proved or not self._first or (self._csv and not even_in_csv):
            return ""
        (((_, mark), cell),) = self._first.items()
        return f"in {cell.strip()!r} the {'comma' if mark == ',' else 'point'} may mark thousands"

    def parse(self, cells: Sequence[str]) -> NDArray[np.float64]:
        """NaN stands for an empty cell. Raises BadNumber."""
        if (values := self._as_python_reads(cells)) is not None:
            return values
        spellings = {cell: _tidy(cell) for cell in dict.fromkeys(cells)}
        self._learn(cells, spellings)
        found = {}
        for cell, text in spellings.items():
            if text in self._empty:
                found[cell] = np.nan
            elif _TWO_WAYS.fullmatch(text):
                found[cell] = float(text.replace(text[-4], self._taken[text[-4]]))
            elif plain := _ungrouped(text):
                found[cell] = float(plain.replace(",", "."))
            else:
                raise BadNumber(cells.index(cell), NOT_A_NUMBER)
        return np.array([found[cell] for cell in cells], np.float64)

    def reads(self, cell: str) -> bool:
        """As a number, or as no reading."""
        return _tidy(cell) in self._empty or is_number(cell)

    def _as_python_reads(self, cells: Sequence[str]) -> NDArray[np.float64] | None:
        """The quick way, which looks closely only at cells that may show a new use of the point."""
        joined = " ".join(cells)
        if "_" in joined:
            return None
        try:
            filled = cells if all(cells) else [cell or "nan" for cell in cells]
            values = np.fromiter(map(float, filled), np.float64, len(cells))
        except ValueError:
            return None
        telling = []
        if ("decimal", ".") not in self._first and "." in joined:
            telling += _first_with(("decimal", "."), cells)
        if ("unclear", ".") not in self._first and _MAY_BE_TWO_WAYS.search(joined):
            telling += _first_with(("unclear", "."), cells)
        self._learn(cells, {cell: _tidy(cell) for cell in telling})
        return values if self._taken.get(".", ".") == "." else None

    def _learn(self, cells: Sequence[str], spellings: dict[str, str]) -> None:
        for cell, text in spellings.items():
            for use in _uses(text):
                if self._stated and use in (("decimal", _OTHER[self._stated]), ("group", self._stated)):
                    raise BadNumber(cells.index(cell), f"does not fit decimal_mark = {self._stated!r}")
                self._first.setdefault(use, cell)
        for mark in ".,":
            if ("unclear", mark) in self._first:
                meaning = self._meaning(mark)
                if meaning is None or self._taken.setdefault(mark, meaning) != meaning:
                    raise self._doubt(mark, cells)

    def _meaning(self, mark: str) -> str | None:
        """A point if the mark is decimal, nothing if it groups thousands, None if the file does not say."""
        if self._stated:
            return "." if mark == self._stated else ""
        shown_decimal = ("decimal", mark) in self._first or ("group", _OTHER[mark]) in self._first
        if ("group", mark) in self._first:
            return None if shown_decimal else ""
        return "." if (shown_decimal or mark == self._usual) and not self._rival(mark) else None

    def _rival(self, mark: str) -> str | None:
        """A cell that speaks against this mark being decimal."""
        against = (("decimal", _OTHER[mark]), ("group", mark), ("unclear", _OTHER[mark]))
        return next((cell for use, cell in self._first.items() if use in against), None)

    def _doubt(self, mark: str, cells: Sequence[str]) -> BadNumber:
        cell, rival = self._first["unclear", mark], self._rival(mark)
        text = _tidy(cell)
        whole = text.replace(mark, "")
        choice = f"could be {whole} or {text.replace(mark, '.')}"
        fix = f"write {whole} or {text}0, or for readings {SET_MARK}"
        # Of the two, the one that came later is the likelier slip.
        if rival in cells and (cell not in cells or cells.index(cell) < cells.index(rival)):
            return BadNumber(cells.index(rival), f"means that {text!r} {choice}; correct it, {fix}")
        beside = f", as the file also has {rival.strip()!r}" if rival else ""
        return BadNumber(cells.index(cell) if cell in cells else 0, f"{choice}{beside}; {fix}")


def is_number(cell: str) -> bool:
    return _ungrouped(_tidy(cell)) is not None


def is_empty(cell: str) -> bool:
    return _tidy(cell) in EMPTY


def _tidy(cell: str) -> str:
    return cell.translate(_SPELLING).strip().lower()


def _ungrouped(text: str) -> str | None:
    if _PLAIN.fullmatch(text):
        return text
    grouped = _GROUPED.fullmatch(text)
    return text.replace(grouped["group"], "") if grouped else None


def _uses(text: str) -> list[Use]:
    if _TWO_WAYS.fullmatch(text):
        return [("unclear", text[-4])]
    plain = _ungrouped(text)
    return [("decimal" if mark in plain else "group", mark) for mark in ".," if plain and mark in text]


def _first_with(use: Use, cells: Sequence[str]) -> list[str]:
    return next(([cell] for cell in cells if "." in cell and use in _uses(_tidy(cell))), [])
