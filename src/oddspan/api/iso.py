"""A date or time as an operator or a client gives it."""

import re
from datetime import date, datetime
from typing import Final

_FORM: Final = re.compile(r"\d{4}-?(\d\d-?\d\d|W\d\d-?\d)(?P<time>[T ]\d[\d:.,]*( ?(Z|[+-][\d:]+))?)?")
"""Alone, `fromisoformat` takes any character for the T, even a zone's sign, and passes over some words."""


def parsed(text: str) -> date:
    """A `datetime` if it has a time of day. Raises ValueError."""
    if not (form := _FORM.fullmatch(text.upper())):
        raise ValueError("not ISO 8601")
    return (datetime if form["time"] else date).fromisoformat(form[0])
