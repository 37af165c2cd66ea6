"""Text for a terminal."""

from collections.abc import Mapping, Sequence

from oddspan.words import first_few


def listed(numbers: Sequence[int], names: Sequence[str] | Mapping[int, str], most: int = 6) -> str:
    return first_few([names[number] for number in numbers[:most]], most, len(numbers))


def printable(text: str) -> str:
    """A name must not be able to send commands to the terminal."""
    return "".join(char if char.isprintable() else ascii(char)[1:-1] for char in text)
