"""Text for a terminal."""

from collections.abc import Mapping, Sequence


def listed(numbers: Sequence[int], names: Sequence[str] | Mapping[int, str], most: int = 6) -> str:
    more = f" and {len(numbers) - most:,} more" if len(numbers) > most else ""
    return ", ".join(names[number] for number in numbers[:most]) + more


def printable(text: str) -> str:
    """A name must not be able to send commands to the terminal."""
    return "".join(char if char.isprintable() else ascii(char)[1:-1] for char in text)
