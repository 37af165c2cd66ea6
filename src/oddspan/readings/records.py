"""The rows of a logger's export that are whole records.

A row that may have been cut is never judged: its last number may be wrong, and without the readings that it
lacks, sound ones can look like outliers. But some programs drop a row's trailing empty cells, and such a row
has the same bytes. So it is refused until `uneven_rows` says which it is, unless the file shows that habit: a
cut falls anywhere, so cuts do not leave several rows that all end with a whole number.
"""

import re
from collections import deque
from collections.abc import Iterator, Sequence
from itertools import chain
from statistics import median_low
from typing import Final

from oddspan.readings.head import SAMPLE_ROWS, Headed
from oddspan.readings.numerals import is_number
from oddspan.readings.sheet import Row, Rows
from oddspan.readings.text import of_a_record, shown
from oddspan.settings import limits
from oddspan.settings.schema import how_to_set

_WITHIN_A_NUMBER: Final = re.compile(r"\d([.,]|[eE][-+]?)$")
HABIT_ROWS: Final = 5
"""So many short rows are no cuts. Nor are two at the end, where a gauge has died."""
AMPLE_DECIMALS: Final = 9
"""A program that prints all of a float writes more or fewer by chance, and no gauge resolves them."""
_CUT: Final = "left out as unfinished"
_IF_CUT: Final = f"to leave such rows out, {how_to_set(uneven_rows='cut')}"
_IF_WHOLE: Final = 'uneven_rows = "whole"'
_SHORT: Final = f"this short row may have been cut; {_IF_CUT}; if they only lack empty cells, {_IF_WHOLE}"


class Records(Headed):
    def batches(self, max_rows: int = limits.MAX_READINGS) -> Iterator[Rows]:
        head = [row for row in (*map(self._cells, self._head), self.own_header) if not self.is_record(row)]
        self._head_rows = set(map(_trimmed, head))
        self.titles = list(map(self._cells, self._head[: self.header_row - 1]))
        self._labels = {cell for row in head for cell in row[:1] + row[-1:] if cell}
        self.later_titles: dict[int, Row] = {}
        """By row, those of joined downloads that differ from the first one's."""
        self._usual = median_low(map(len, self.sample or [[]]))
        self._whole = self._read + (self._usual > self._read)
        """The cells of a whole record. A further one, if records have it, shows the last one's end."""
        self._above, self._ended = deque[Row](maxlen=SAMPLE_ROWS), True
        self._short, self._last_cut = list[int](), -1
        yield from super().batches(max_rows)
        last = [len(row) for row in self._above][-2:]
        ends_short = len(last) == 2 and last[0] == last[1] < self._whole
        habit = (len(self._short) >= HABIT_ROWS or ends_short) and self._last_cut < 0
        if self._short and not habit:
            raise self.error(self._short[0], _SHORT)

    def _lines(self, lines: Iterator[str]) -> Iterator[str]:
        for number, line in enumerate(lines, self.first_row):
            self._ended = line[-1] in '\r\n"'
            if "\0" in line:  # where a loss of power left a block unwritten
                self.note("NUL bytes are left out, with any record that they cut", number)
                line = line.rpartition("\0")[2]
                if len(self._cells(line)) < len(self.header):
                    line, self._ended = "\n", True
            if self._stated.uneven_rows == "cut" and line.count('"') % 2:
                self.note(_CUT, number)
                line, self._ended = "\n", True
            yield line.removeprefix("\ufeff")

    def _next_rows(self, reader: Iterator[Row]) -> list[Row]:
        """The titles of a joined download stay in one batch with its header."""
        rows = super()._next_rows(reader)
        most = len(rows) + len(self._head) + SAMPLE_ROWS
        while (
            0 < len(rows) < most and self._may_be_title(rows[-1]) and (row := next(reader, None)) is not None
        ):
            rows.append(row)
        return rows

    def _records(self, numbers: Sequence[int], rows: list[Row]) -> tuple[Sequence[int], list[Row]]:
        if self._are_plain(rows):
            self._above.extend(rows[-SAMPLE_ROWS:])
            return numbers, rows
        numbers, rows = super()._records(numbers, rows)
        unended = numbers[-1] if numbers and not self._ended else None
        found = {
            n: row for n, row in self._without_heads(numbers, rows) if self._is_whole(n, row, n == unended)
        }
        return list(found), list(found.values())

    def _are_plain(self, rows: list[Row]) -> bool:
        """A quick way to tell that every row is a whole record."""
        if not self._ended or set(map(len, rows)) != {self._usual} or self._usual < self._whole:
            return False
        labels = self._labels
        return all(
            "".join(row[1:]).strip() and row[0] not in labels and row[-1] not in labels for row in rows
        )

    def _may_be_title(self, row: Row) -> bool:
        time = [] if self._clock is None or len(row) < self._read else [row[self._clock]]
        has_figures = any(map(is_number, self._values_of(row))) or any(map(of_a_record, time))
        return (not has_figures or row[0] in self._labels) and not self.is_record(row)

    def _without_heads(self, numbers: Sequence[int], rows: list[Row]) -> list[tuple[int, Row]]:
        """A joined download may have other titles, such as its own date, but not other columns or units."""
        kept, headings, in_head = list[tuple[int, Row]](), set(self.own_header) - {""}, False
        for number, row in zip(numbers, rows, strict=True):
            cells = _trimmed(row)
            if cells in self._head_rows:
                in_head = in_head or cells == _trimmed(self.own_header)
                while in_head and kept and self._may_be_title(kept[-1][1]):
                    self.later_titles.update([kept.pop()])
                continue
            other_units = in_head and any(self._values_of(row)) and self._may_be_title(row)
            shared = len(headings.intersection(row))
            relabelled = shared and all(self._values_of(row)) and not any(map(of_a_record, row))
            other_header = (shared > 1 or (relabelled and len(row) >= self._read)) and not self.is_record(row)
            if other_units or other_header:
                cure = "give the downloads the same columns and units"
                raise self.error(number, f"this head differs from that in row {self.header_row}; {cure}")
            in_head = False
            kept.append((number, row))
        return kept

    def _is_whole(self, number: int, row: Row, unended: bool) -> bool:
        uneven = self._stated.uneven_rows
        if not ("".join(row[1:]).strip() or re.match(r"\W*\d", row[0]) or self.is_record(row)):
            self.note("left out as a remark", number)
            return False
        short, has_values = len(row) < self._whole, any(self._values_of(row))
        open_ended = unended and len(row) <= self._read and not self._ends_like_the_others(row)
        if (short or open_ended) and (uneven == "cut" or _WITHIN_A_NUMBER.search(row[-1]) or not has_values):
            self.note(_CUT, number)
            return False
        if short and not uneven and not self._takes_short(number, row):
            self.note(_CUT, number)
            return False
        if open_ended and not uneven:
            cause = f"the last line has no line end, so {shown(row[-1])} may have been cut"
            raise self.error(number, f"{cause}; {_IF_CUT}; if it is whole, end the line, or {_IF_WHOLE}")
        if len(row) > max(len(self.header), self._usual) and is_number(row[0]) and uneven != "whole":
            cause = "this row has more cells than the others, so it may be two that ran together"
            raise self.error(number, f"{cause}; delete it, or {how_to_set(uneven_rows='whole')}")
        self._above.append(row)
        return True

    def _takes_short(self, number: int, row: Row) -> bool:
        """For now, if its last cell has as many digits as another of its column. With fewer, it was cut."""
        column, own = len(row) - 1, _digits(row[-1])
        others = chain(reversed(self._above), (each for each in self.sample if len(each) > len(row)))
        digits = filter(any, (_digits(each[column]) for each in others if column < len(each)))
        if row[-1][-1:].isalpha() or own >= next(digits, own) or any(own >= each for each in digits):
            self._short.append(number)
            return True
        if self._last_cut == number - 1:
            raise self.error(self._last_cut, _SHORT)
        self._last_cut = number
        return False

    def _ends_like_the_others(self, row: Row) -> bool:
        """Whether its last cell has its column's usual decimals or, without any, no room for a digit."""
        cell, column = row[-1].strip(), len(row) - 1
        above = [each[column].strip() for each in self._above if column < len(each)]
        if self.numerals.reads(cell) and not cell[-1:].isdigit():
            return cell[-1:].isalpha() or [cell] == above[-1:]  # `NaN` is whole, but `-` may begin a number.
        others = [each for each in above if any(_digits(each))] or [row[column - 1]]
        if all(each.lstrip("-").isdecimal() for each in (cell, *others)):
            sizes = [abs(float(each)) for each in others]
            if 10 * abs(float(cell)) > 2 * max(sizes):
                return True
        decimals, _ = own = _digits(cell)
        usual = median_low(map(_digits, others)) if decimals else max(map(_digits, others))
        return own >= usual or (decimals >= AMPLE_DECIMALS and "e" not in "".join(others).lower())


def _trimmed(row: Row) -> str:
    return "\0".join(row).rstrip("\0")


def _digits(cell: str) -> tuple[int, int]:
    """The digits after its first mark, or else all its digits. A cut lessens either."""
    whole, *decimals = re.split(r"[.,]", re.sub(r"[^\d.,]", "", cell))
    return (sum(map(len, decimals)), 0) if decimals else (0, len(whole))
