"""The largest site that is accepted. Each limit is checked before the work that it bounds."""

from typing import Final

MIN_ROUND_SECONDS: Final = 1
MAX_ROUND_SECONDS: Final = 120
"""Two clocks at 5 ppm can drift out of step in 110 s, so even this takes more than one frame a round."""
MAX_WIRED_ROUND_SECONDS: Final = 3600
MAX_CHANNELS: Final = 64
MAX_K: Final = 1_000
MAX_TOP: Final = 100_000
MAX_NAME_CHARS: Final = 100
MAX_SETTINGS_BYTES: Final = 1_000_000

MAX_SENSORS: Final = 10_000_000
"""In tables, of which every process reads the roster and the links. A generated site may be larger."""
MAX_GATEWAYS: Final = 10_000
MAX_LINKS: Final = 100_000_000
MAX_EVENTS: Final = 1_000_000
MAX_ROUNDS: Final = 10_000_000
MAX_READINGS: Final = 2_000_000_000
"""Rounds times sensors, in tables."""
MAX_TABLE_BYTES: Final = 1_000_000_000
MAX_READINGS_BYTES: Final = 20_000_000_000

MAX_SPANS: Final = MAX_GATEWAYS
MIN_SPAN_SENSORS: Final = 100
MAX_SPAN_SENSORS: Final = 60_000

HOP_SLOTS: Final = 80
"""What each hop adds to a round with two passes after the standing one. A shorter round gets a notice."""
ROOMY_HOPS: Final = 54
"""A deeper mesh gets a notice however long its round, as only a round's first 45 s are used."""
MAX_WATCHED: Final = 400
"""A longer watch list would crowd a relay's memory, and take several frames in each round."""
MAX_NEIGHBOURS: Final = 6
"""Of one sensor. A plot with more is unreadable."""
MAX_HEAD_ROWS: Final = 10_000
"""Above the first record of a readings file."""
MAX_KEY_PARTS: Final = 32
"""In site.toml. The time and memory to read a key grow with the square of its parts."""
MAX_DRIFT_DAYS: Final = 56
"""Within much longer, a sensor's line would take up a step."""
