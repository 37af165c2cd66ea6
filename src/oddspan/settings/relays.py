"""A relay is a row of the roster that forwards like any sensor, and measures nothing."""

from typing import Final

RELAY: Final = -1
"""Its channel. As an index, that picks an item which follows the real channels'."""
RELAY_NAME: Final = "relay"
"""In sensors.csv, unless the site has a channel of that name."""
