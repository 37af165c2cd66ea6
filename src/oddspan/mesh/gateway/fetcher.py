"""Fetching from sensors' histories what the stations want, at a pace that leaves the rounds their room.

Each Finish says afresh what is still wanted. What has come goes into every Answer until it is wanted no
longer, so nothing is fetched twice because a station has died.
"""

from collections import Counter, defaultdict
from collections.abc import Container, Set
from contextlib import suppress
from typing import Final

from oddspan.errors import DecodeError
from oddspan.mesh.collect.cargo import Notes
from oddspan.mesh.config.versions import MeshConfig
from oddspan.mesh.gateway.median_collector import MedianCollector
from oddspan.mesh.recorder import FIRST_TOPIC, summons_for
from oddspan.protocol.recorded import RecordedSample, RecordedSpan, decode_samples, encode_samples
from oddspan.protocol.wire import Fetched, Finish

_ROUND_REPLIES: Final = 800
"""To a summons. They take 2.5 KB, which is a third of a relay's pool."""
_REPLYING_ROUNDS: Final = 7
"""At the least. All replies together are a like share of raw in any mesh, and too much for a few rounds."""
_SPREADING_ROUNDS: Final = 4
"""A summons goes down one level of a cluster in each round."""
_SUMMONS_PART: Final = 8
"""All are summoned if one sensor in so many is wanted. Fewer get orders."""
_MOST_SUMMONSES: Final = 3
"""For one snapshot."""
_MOST_ORDERS: Final = 400
"""In a round."""
_MOST_LONG: Final = 6
"""Sensors that send long spans at a time. Their notes are then short enough to ride with a report."""
_REPLY_ROUNDS: Final = 3
"""An order is sent again if nothing has come of it for so many rounds."""
_QUICK_TRIES: Final = 4
"""After so many, each wait is twice the last."""


class Fetcher:
    def __init__(self, medians: MedianCollector) -> None:
        self._medians, self._owing = medians, set[int]()
        """Orders for medians go in the same parcels. These sensors get one in this round."""
        self._wanted: dict[int, list[int]] = {}
        """By sensor, the codes of its spans."""
        self._came: dict[tuple[int, int], bytes] = {}
        """By span and sensor."""
        self._ordered: dict[int, tuple[int, int]] = {}
        """By sensor, until which round a reply is awaited, and how many orders have brought none."""
        self.summons = 0
        self._summoned: dict[int, int] = {}
        """The spans of those that are being answered, each with its last round."""
        self._next: list[int] = []
        """The one that waits for the next summons. Any further one would wait too long, and is ordered."""
        self._summonses = Counter[int]()
        self.adrift: Container[int] = ()
        """The sensors to which no parent will pass the summons. They get orders meanwhile."""

    @property
    def wanted(self) -> Set[int]:
        return self._wanted.keys()

    def take(self, number: int, notes: Notes, config: MeshConfig) -> Fetched:
        """Returns all that has come, with these notes."""
        self._medians.take(notes, config)
        replies = [(topic, node) for topic, node in notes if topic - FIRST_TOPIC in self._lacking(node)]
        revisions = config.revisions(sorted({node for _, node in replies})) if replies else {}
        for topic, node in replies:
            # A version that it does not know yet came from a gateway that learnt of its revision sooner.
            with suppress(DecodeError, LookupError):
                samples = decode_samples(
                    notes[topic, node], RecordedSpan.of(code := topic - FIRST_TOPIC).length
                )
                dated = [RecordedSample(value, revisions[node][version]) for value, version in samples]
                self._came[code, node] = encode_samples(dated)
                if node in self._ordered:
                    self._ordered[node] = number + _REPLY_ROUNDS, 0
        spans = defaultdict[int, dict[int, bytes]](dict)
        for (code, sensor), body in self._came.items():
            spans[code][sensor] = body
        return dict(spans)

    def review(self, number: int, finish: Finish | None, own: Set[int], missing: Container[int]) -> None:
        if finish:
            wanted = self._wanted = dict[int, list[int]]()
            for code, sensors in finish.wanted.items():
                for sensor in sensors:
                    wanted.setdefault(sensor, []).append(code)
            self._came = {key: body for key, body in self._came.items() if key[0] in wanted.get(key[1], ())}
            self._ordered = {sensor: each for sensor, each in self._ordered.items() if sensor in wanted}
            self._summonses = Counter({code: self._summonses[code] for code in finish.wanted})
        self._summoned = {code: last for code, last in self._summoned.items() if number <= last}
        last = max(self._summoned.values(), default=-1)
        self.summons *= number < last  # Long notes may take one more round.
        lacking = Counter(code for sensor in self._reached(own, missing) for code in self._lacking(sensor))
        wide = [code for code, count in lacking.items() if count * _SUMMONS_PART > len(own)]
        wide = [code for code in wide if self._may_summon(code)]
        replying = max(_REPLYING_ROUNDS, len(own) // _ROUND_REPLIES)
        if wide and number + replying >= last:  # The last one has spread.
            code, last = wide.pop(0), number + _SPREADING_ROUNDS + replying
            self._summonses[code] += 1
            self._summoned[code], self.summons = last, summons_for(RecordedSpan.of(code).first, last)
        self._next = wide[:1]

    def _may_summon(self, code: int) -> bool:
        is_one_round = (span := RecordedSpan.of(code)) == RecordedSpan(span.first)
        return is_one_round and code not in self._summoned and self._summonses[code] < _MOST_SUMMONSES

    def _lacking(self, sensor: int) -> list[int]:
        return [code for code in self._wanted.get(sensor, ()) if (code, sensor) not in self._came]

    def _reached(self, own: Set[int], missing: Container[int]) -> list[int]:
        return [sensor for sensor in self._wanted if sensor in own and sensor not in missing]

    def order(self, sensor: int) -> tuple[int, ...]:
        medians = (self._medians.order(sensor),) if sensor in self._owing else ()
        return *self._spans(sensor), *medians

    def _spans(self, sensor: int) -> list[int]:
        lacking = (code for code in self._lacking(sensor) if code not in self._next)
        return [code for code in lacking if code not in self._summoned or sensor in self.adrift]

    def due(self, number: int, own: Set[int], missing: Container[int]) -> set[int]:
        """The sensors that should get an order now. One that is missing gets it when it is back."""
        short, long, under_way = list[int](), list[int](), 0
        for sensor in self._reached(own, missing):
            if order := self._spans(sensor):
                is_long = any(RecordedSpan.of(code).length > 1 for code in order)
                if self._ordered.get(sensor, (0, 0))[0] > number:
                    under_way += is_long
                else:
                    (long if is_long else short).append(sensor)
        self._owing = self._medians.due(number, own, missing)
        return {*short[:_MOST_ORDERS], *long[: max(0, _MOST_LONG - under_way)], *self._owing}

    def note_sent(self, number: int, sensors: Set[int]) -> None:
        self._medians.note_sent(number, sensors & self._owing)
        for sensor in sensors & self.wanted:
            tries = self._ordered.get(sensor, (0, 0))[1] + 1
            self._ordered[sensor] = number + (_REPLY_ROUNDS << max(0, tries - _QUICK_TRIES)), tries
