"""A gateway's part: telling outdated readings from current ones, and writing to whoever is behind."""

from itertools import chain
from typing import Final

from oddspan.mesh.collect.relay import Relay
from oddspan.mesh.gateway.files import Files
from oddspan.mesh.mac import downlink, frames
from oddspan.mesh.mac.jobs import PAUSE
from oddspan.mesh.post import parcels
from oddspan.mesh.post.editions import Edition
from oddspan.mesh.post.parcels import MOST_PARCELS, Letters
from oddspan.mesh.radio import Steps

PARCEL_BYTES: Final = 2500
"""A relay holds one parcel, and the same again in frames, within its 16 KiB."""
_LEAST_BYTES: Final = 90
"""Such a parcel fits in one frame."""
_LEAD_BEATS: Final = 3
"""How far a call must be ahead of what follows it."""


class PostOffice:
    """For one round. It believes nothing about a sensor but what this round's reading says."""

    def __init__(self, edition: Edition, relay: Relay, last: "PostOffice | None" = None) -> None:
        self.edition, self._relay = edition, relay
        last = last if last and last.edition is edition else None
        self._parcel_bytes: int = last._parcel_bytes if last else PARCEL_BYTES
        self._sent: list[Letters] = last._sent if last else []
        """The latest parcels of this revision."""
        self._opened = relay.link.now
        self._screened: set[int] = set()
        self._behind: dict[int, int] = {}
        """The sensors that need a letter, and the version that each holds."""

    def screen(self, files: Files) -> None:
        """Have the files leave out each reading that this revision does not allow. Call after any pass."""
        edition, contributors = self.edition, files.latest.contributors
        marks = self._relay.kinds.marks(files.named) | contributors.marks
        if not (edition.revision or marks):
            return
        if not (fresh := files.heard(files.latest) - self._screened):
            return
        self._screened |= fresh
        outdated, behind = edition.screen(fresh, marks)
        self._behind |= behind
        files.outdate(outdated)
        self._relay.link.post = parcels.stretches(self._behind)

    def send(self) -> Steps[None]:
        """Start this after the final call."""
        link = self._relay.link
        lead = _LEAD_BEATS * link.timeline.beat * bool(self._relay.reports)
        waves = (link.origin + start for start in link.timeline.windows)
        # The forwarders learn of it from the first wave that a call could still reach.
        yield PAUSE, max(link.now + lead, next((slot for slot in waves if slot >= self._opened + lead), 0))
        self._resize()
        packed = self._sent = self._pack()
        for index, letters in enumerate(packed):
            deliveries = parcels.split(self._relay, frames.POST | index, letters, index + 1 == len(packed))
            yield from downlink.deliver(link, deliveries)

    def _resize(self) -> None:
        """A long parcel loses a beat at each hop, so far out the round's end may overtake it every time."""
        arrived = {sensor not in self._behind for sensor in self._screened.intersection(chain(*self._sent))}
        if arrived == {False}:
            longest = max(sum(len(letter) + 1 for letter in each.values()) for each in self._sent)
            self._parcel_bytes = max(_LEAST_BYTES, min(longest, self._parcel_bytes) // 2)
        elif arrived:
            self._parcel_bytes = min(PARCEL_BYTES, 2 * self._parcel_bytes)

    def _pack(self) -> list[Letters]:
        """Outdated readings first. Each round begins with another sensor, so that none starves."""
        expected, rising = self.edition.expected(()), sorted(self._behind)
        start = self._relay.link.round * 7919 % len(rising)
        turn = chain(rising[start:], rising[:start])
        packed, size = [Letters()], 0
        for sensor in sorted(
            turn, key=lambda each: self._behind[each] >= getattr(expected[each], "valid_from", 0)
        ):
            letter = self.edition.letter(sensor, self._behind[sensor])
            if (size := size + len(letter) + 1) > self._parcel_bytes and packed[-1]:
                if len(packed) == MOST_PARCELS:
                    break
                packed.append({})
                size = len(letter) + 1
            packed[-1][sensor] = letter
        return packed
