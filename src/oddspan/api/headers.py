"""The HTTP header that stations and their clients share."""

from typing import Final

STALE: Final = "Oddspan-Stale"
"""The station could not make sure that this answer has all that is saved at the others."""
