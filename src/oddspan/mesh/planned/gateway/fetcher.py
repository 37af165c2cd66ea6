"""Fetching from sensors' histories what the stations want, at a pace that leaves the rounds their room.

Each Finish says afresh what is still wanted. What has come goes into every Answer until it is wanted no
longer, so nothing is fetched twice because a station has died.
"""

from collections import defaultdict
from collections.abc import Container, Iterable
from contextlib import suppress
from typing import Final

from oddspan.errors import DecodeError
from oddspan.mesh.planned.collect.cargo import Notes
from oddspan.mesh.planned.recorder import FIRST_TOPIC
from oddspan.mesh.post.editions import Edition
from oddspan.mesh.recorded import Sample, Span, decode_samples, encode_samples
from oddspan.mesh.wire import Fetched, Finish

ORDER_PARCELS: Final = 3
"""In a round. Each names about 300 sensors, and more replies would not fit a relay's memory."""
_MOST_LONG: Final = 6
"""Sensors that send long spans at a time. Their notes are then short enough to ride with a report."""
_REPLY_ROUNDS: Final = 4
"""An order is sent again if nothing has come of it for so many rounds."""
_QUICK_TRIES: Final = 4
"""After so many, each wait is twice the last."""


class Fetcher:
    def __init__(self) -> None:
        self._wanted: dict[int, list[int]] = {}
        """By sensor, the codes of its spans."""
        self._came: dict[tuple[int, int], bytes] = {}
        """By span and sensor."""
        self._ordered: dict[int, tuple[int, int]] = {}
        """By sensor, until which round a reply is awaited, and how many orders have brought none."""

    @property
    def fetched(self) -> Fetched:
        spans = defaultdict[int, dict[int, bytes]](dict)
        for (code, sensor), body in self._came.items():
            spans[code][sensor] = body
        return dict(spans)

    def review(self, number: int, finish: Finish | None, notes: Notes, edition: Edition) -> None:
        if finish and finish.wanted is not None:
            self._wanted = {}
            for code, sensors in finish.wanted.items():
                for sensor in sensors:
                    self._wanted.setdefault(sensor, []).append(code)
        wanted = self._wanted
        self._came = {key: body for key, body in self._came.items() if key[0] in wanted.get(key[1], ())}
        self._ordered = {sensor: each for sensor, each in self._ordered.items() if self.order(sensor)}
        replies = [(topic, node) for topic, node in notes if topic - FIRST_TOPIC in wanted.get(node, ())]
        revisions = edition.revisions(sorted({node for _, node in replies})) if replies else {}
        for topic, node in replies:
            # A version that it does not know yet came from a gateway that learnt of its revision sooner.
            with suppress(DecodeError, IndexError):
                samples = decode_samples(notes[topic, node], Span.of(code := topic - FIRST_TOPIC).length)
                dated = [Sample(value, revisions[node][version]) for value, version in samples]
                self._came.setdefault((code, node), encode_samples(dated))
                self._ordered[node] = number + _REPLY_ROUNDS, 0

    def order(self, sensor: int) -> tuple[int, ...]:
        return tuple(code for code in self._wanted.get(sensor, ()) if (code, sensor) not in self._came)

    def due(self, number: int, own: Container[int], missing: Container[int]) -> set[int]:
        """The sensors that should get an order now. One that is missing gets it when it is back."""
        short, long, under_way = set[int](), list[int](), 0
        for sensor in self._wanted:
            if sensor in own and sensor not in missing and (order := self.order(sensor)):
                is_long = any(Span.of(code).length > 1 for code in order)
                if self._ordered.get(sensor, (0, 0))[0] > number:
                    under_way += is_long
                else:
                    (long.append if is_long else short.add)(sensor)
        return short.union(long[: max(0, _MOST_LONG - under_way)])

    def note_sent(self, number: int, sensors: Iterable[int]) -> None:
        for sensor in sensors:
            tries = self._ordered.get(sensor, (0, 0))[1] + 1
            self._ordered[sensor] = number + (_REPLY_ROUNDS << max(0, tries - _QUICK_TRIES)), tries
