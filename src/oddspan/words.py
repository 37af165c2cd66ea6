"""Phrases that messages share."""

from collections.abc import Sequence


def first_few(names: Sequence[str], most: int, count: int | None = None) -> str:
    """Such as "a, b and 3 more". If there are more in all than these names, `count` says how many."""
    more = (len(names) if count is None else count) - most
    return ", ".join(names[:most]) + (f" and {more:,} more" if more > 0 else "")
