"""What a frame's first byte says: its kind in the top three bits, and five bits that the kind defines.

The three commonest frames have no such byte. One byte to a parent is a single value's change since the last
round. An empty broadcast confirms all of a family's cells, or in a census is a probe.
"""

from typing import Final

CHANGES: Final = 0 << 5
"""In a cell: the same sensors' values as in the last round. The five bits are the width of each change."""
VALUES: Final = 1 << 5
"""In a cell: any values and notes."""
CONFIRMATION: Final = 2 << 5
"""With a destination it is a tally: the message's number, and a bit for each fragment that is lacking."""
BEACON: Final = 3 << 5
DETOUR: Final = 3 << 5
"""Unlike a beacon, this and the kinds below are acknowledged, and their five bits number the message."""
CARGO: Final = 4 << 5
CALL: Final = 5 << 5
PARCEL: Final = 6 << 5
FRAGMENT: Final = 7 << 5
"""Of a longer message. Its index and the number of fragments follow, and its place in a run ends it."""
KIND: Final = 7 << 5
DETAIL: Final = 31
