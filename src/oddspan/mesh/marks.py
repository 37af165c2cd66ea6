"""How a sensor's number and its configuration's version share one integer."""

from typing import Final

SENSOR_BITS: Final = 26
"""A *mark* is a sensor's number, with its version above these bits."""
SENSOR_MASK: Final = (1 << SENSOR_BITS) - 1
