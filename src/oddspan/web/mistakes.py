"""What is wrong with a request, in a few plain words."""

import re
from collections.abc import Mapping, Sequence
from contextlib import suppress
from datetime import datetime
from typing import Annotated, Any, Final

from pydantic import BeforeValidator
from pydantic_core import PydanticKnownError

from oddspan.api.iso import parsed

MOST_TOLD: Final = 3
_LONGEST_NAME: Final = 60
_A_TIME: Final = "must be a date and time, such as 2027-03-08T22:00Z"
_WORDS: Final = {
    "missing": "is missing",
    "extra_forbidden": "is not a known field",
    "json_invalid": "is not valid JSON",
    "finite_number": "must be a finite number",
    "float_parsing": "must be a number",
    "float_type": "must be a number",
    "int_parsing": "must be a whole number",
    "int_from_float": "must be a whole number",
    "int_type": "must be a whole number",
    "string_type": "must be text",
    "list_type": "must be a list",
    "tuple_type": "must be a list",
    "datetime_type": _A_TIME,
    "greater_than": "must be more than {gt:,.15g}",
    "greater_than_equal": "must be at least {ge:,.15g}",
    "less_than_equal": "must be at most {le:,.15g}",
    "string_too_long": "may have at most {max_length:,} characters",
    "too_long": "may have at most {max_length:,} items",
    "too_short": "needs at least {min_length:,}",
    "literal_error": "must be {expected}",
    "value_error": "is wrong: {error}",
}


_LOST_PLUS: Final = re.compile(r"(T[\d:.]+) (\d\d:?\d\d)$")
"""In a URL, the plus of a zone such as +01:00 stands for a space unless it was escaped."""


def _from_iso(given: object) -> datetime:
    """Left to itself, pydantic takes any number for Unix seconds, even the date 20270308."""
    if isinstance(given, str):
        with suppress(ValueError):
            return datetime.fromisoformat(parsed(_LOST_PLUS.sub(r"\1+\2", given)).isoformat())
    raise PydanticKnownError("datetime_type")


Moment = Annotated[datetime, BeforeValidator(_from_iso)]


def in_words(errors: Sequence[Mapping[str, Any]]) -> str:
    """`errors` are pydantic's."""
    causes = [_cause(error) for error in errors[:MOST_TOLD]]
    return "; ".join([*causes, f"and {len(errors) - MOST_TOLD:,} more"] if errors[MOST_TOLD:] else causes)


def _cause(error: Mapping[str, Any]) -> str:
    # The first part is "body" or "query", and numbers are places in lists or in the text.
    name = ".".join(part for part in error["loc"][1:] if isinstance(part, str)) or "the request"
    words = _WORDS.get(error["type"], "is not valid").format_map(error.get("ctx", {}))
    return f"{name[:_LONGEST_NAME]} {words}"
