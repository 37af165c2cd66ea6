"""JSON whose longest lists are spelt out only as it is sent. A refused round can name 60,000,000 sensors."""

from collections.abc import Callable, Iterator
from typing import Final

import msgspec

GAP: Final = msgspec.Raw(b"\0")
"""It stands for such a list. No JSON has this byte."""

Items = Callable[[], Iterator[bytes]]
"""Gives a list's items in batches, each as JSON without its brackets. An empty one only ends a turn."""


class Long:
    def __init__(self, outline: bytes, lists: list[Items]) -> None:
        """`outline` has a GAP for each of the lists."""
        self.outline, self._lists = outline, lists

    def __iter__(self) -> Iterator[bytes]:
        first, *rest = self.outline.split(bytes(GAP))
        yield first
        for items, after in zip(self._lists, rest, strict=True):
            yield from bracketed(items)
            yield after


Body = bytes | Long


def bracketed(items: Items) -> Iterator[bytes]:
    yield b"["
    comma = b""
    for batch in items():
        yield batch and comma + batch
        comma = b"," if batch else comma
    yield b"]"


def whole(body: Body) -> bytes:
    return body if isinstance(body, bytes) else b"".join(body)
