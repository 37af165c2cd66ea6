"""Numbers as people and spreadsheets write them.

Most cells can be read in only one way: `1,5`, `1.5`, `1.234,5`, `1 234.5`. The exceptions are `1,234` and
`1.234`. Such a cell follows the decimal mark that the file's other numbers show. If they show none, the
mark that goes with the file's separator is taken as decimal, and the other one is refused.
"""

import re
from collections.abc import Sequence
from typing import Final

import numpy as np
from numpy.typing import NDArray

EMPTY: Final = frozenset({"", "nan", "na", "n/a", "#n/a", "null", "none", "-", "–", "—"})
_TWO_WAYS: Final = re.compile(r"[+-]?[1-9]\d{0,2}[.,]\d{3}")
_PLAIN: Final = re.compile(r"[+-]?(\d+[.,]?\d*|[.,]\d+)(e[+-]?\d+)?|[+-]?inf(inity)?")
_GROUPED: Final = re.compile(
    r"[+-]?[1-9]\d{0,2}(?P<group>[.,'’ ])\d{3}((?P=group)\d{3})*(?!(?P=group))([.,]\d*)?"
)
_SPELLING: Final = str.maketrans({"−": "-", "\xa0": " ", "\u202f": " ", "\u2009": " "})


class BadNumber(ValueError):
    def __init__(self, index: int, cause: str) -> None:
        self.index, self.cause = index, cause


class Numerals:
    """Reads the numbers of one file, remembering which decimal marks it has met."""

    def __init__(self, separator: str) -> None:
        self._usual = "," if separator == ";" else "."
        self._marks: set[str] = set()

    def parse(self, cells: Sequence[str]) -> NDArray[np.float64]:
        """NaN stands for an empty cell. Raises BadNumber."""
        if "." not in self._marks and any("." in cell and _shown_mark(_tidy(cell)) == "." for cell in cells):
            self._marks.add(".")
        if self._marks == {"."} or (self._usual == "." and not self._marks):
            try:
                if "_" not in "".join(cells):
                    return np.array([cell or "nan" for cell in cells], np.float64)
            except ValueError:
                pass
        spellings = {cell: _tidy(cell) for cell in cells}
        if any("," in text and _shown_mark(text) == "," for text in spellings.values()):
            self._marks.add(",")
        values = {}
        for cell, text in spellings.items():
            try:
                values[cell] = self._value(text)
            except ValueError as error:
                raise BadNumber(cells.index(cell), str(error)) from None
        return np.array([values[cell] for cell in cells], np.float64)

    def _value(self, text: str) -> float:
        if text in EMPTY:
            return np.nan
        if _TWO_WAYS.fullmatch(text):
            mark = text[-4]
            if len(self._marks) == 2 or (not self._marks and mark != self._usual):
                whole, fraction = text.replace(mark, ""), text.replace(mark, ".")
                raise ValueError(f"could be {whole} or {fraction}; write {whole} or {text}0")
            return float(text.replace(mark, "." if self._marks <= {mark} else ""))
        if (plain := _ungrouped(text)) is None:
            raise ValueError("is not a number")
        return float(plain.replace(",", "."))


def _tidy(cell: str) -> str:
    return cell.translate(_SPELLING).strip().lower()


def _ungrouped(text: str) -> str | None:
    if _PLAIN.fullmatch(text):
        return text
    grouped = _GROUPED.fullmatch(text)
    return text.replace(grouped["group"], "") if grouped else None


def _shown_mark(text: str) -> str | None:
    """The decimal mark of a number that can be read in only one way."""
    plain = "" if _TWO_WAYS.fullmatch(text) else _ungrouped(text) or ""
    return next((mark for mark in ".," if mark in plain), None)
