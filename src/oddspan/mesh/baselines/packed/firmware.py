"""The detector's sensor and gateway, with blocks where the summaries would be.

An aggregator sends its own block and its children's. The gateway opens them into named values, from which it
answers every query. It asks the mesh again only for blocks that it lacks or cannot open.
"""

from contextlib import suppress
from math import ceil
from typing import Any, Final, NamedTuple

from msgspec.structs import replace

from oddspan.detect.bits import Reader, Writer
from oddspan.errors import DecodeError
from oddspan.mesh.baselines.packed import blocks
from oddspan.mesh.baselines.packed.blocks import Block, Chain
from oddspan.mesh.baselines.rotation import SpinesGateway
from oddspan.mesh.collect.messages import FIRST_PLAN, NOBODY, Call, Purpose, Report
from oddspan.mesh.collect.relay import MOST_FORWARDED, Relay
from oddspan.mesh.collect.values import Kinds, Values
from oddspan.mesh.mac.jobs import Jobs
from oddspan.mesh.mac.link import Link
from oddspan.mesh.mac.uplink import Feed
from oddspan.mesh.sensor import Sensor
from oddspan.mesh.wire import Answer

SPINE_SENSORS: Final = 6400
"""A second spine costs the gateway's neighbours an eighth more. A fuller one would not fit a round."""
MOST_REPORT_BYTES: Final = 9000
"""Of a full spine. Blocks beyond this wait for the gateway to ask again, or a sensor would pass its 16 KiB.

A relay holds all its children's reports at once, so each may take only its own sensors' part of this.
"""
_LEAST_PART: Final = 5
"""But any report may take one part in so many, or a small mesh would be asked twice for nothing."""
_MOST_UNJUDGED_BYTES: Final = 1000
"""In round 0, longer reports would still be on their way when the survey is judged, and would seem lost."""
_FURTHER_SPINE_SENSORS: Final = 4000
"""Spines that run side by side have fewer children each, and each child brings more values to model."""
_PLAN: Final = FIRST_PLAN, b""
"""Every aggregator always holds the same plan: send everything."""


class Wants(NamedTuple):
    """The gateway's query. An aggregator that is in neither list sends its block again as it is."""

    opened: list[int]
    unreadable: list[int]

    def encode(self) -> bytes:
        out = Writer()
        for senders in self:
            out.rising(senders)
        return out.to_bytes()

    @staticmethod
    def decode(query: bytes) -> "Wants":
        source = Reader(query)
        return Wants(source.rising(), source.rising()) if query else Wants([], [])


class Packer(Relay):
    """A sensor's relay, and its digest."""

    __slots__ = ("_block", "_chain", "most_forwarded", "most_planless")

    def __init__(self, link: Link, kinds: Kinds) -> None:
        super().__init__(link, kinds)
        self.most_forwarded, self.most_planless = MOST_FORWARDED, 0
        self._chain = Chain()
        self._block: Block | None = None

    def open(self, own: Values) -> list[Feed]:
        self._block = None
        return super().open(own)

    def keep(self) -> None:
        super().keep()
        self.plan, self._block = _PLAN, self._pack(afresh=False)

    def _pack(self, afresh: bool) -> Block:
        return self._chain.pack(self.link.node, self.link.round, self.kept, self.kinds.count, afresh)

    def answer(self, queries: list[bytes], kept: Values, parts: list[list[bytes]]) -> list[bytes]:
        wants, node, kinds = Wants.decode(queries[0]), self.link.node, self.kinds.count
        if self._block and self._block.base is not None and node in wants.unreadable:
            self._block = self._pack(afresh=True)
        held = {block.sender: block for part in parts for block in blocks.decode(part[0], kinds)}
        if self._block and node not in wants.opened:
            held[node] = self._block
        sent, below = (
            list(held.values()),
            (each.contributors.sensors for each in self.reports.values() if each),
        )
        part = min(1, max(1 / _LEAST_PART, (len(kept) + sum(map(len, below))) / SPINE_SENSORS))
        while len(summary := blocks.encode(sent, kinds)) > part * MOST_REPORT_BYTES and len(sent) > 1:
            del sent[0]
        unjudged = not (queries[0] or self.link.origin) and self.link.timeline.restart
        return [blocks.encode([], kinds) if unjudged and len(summary) > _MOST_UNJUDGED_BYTES else summary]


class Unpacker(Relay):
    """A gateway's relay. To the rest of the gateway, every value seems to have come by name."""

    __slots__ = ("_chains", "_opened", "_unreadable", "owed")

    def __init__(self, link: Link, kinds: Kinds) -> None:
        super().__init__(link, kinds)
        self._chains: dict[int, Chain] = {}
        self._opened: set[int] = set()
        self._unreadable: set[int] = set()
        self.owed = False
        """Another pass would bring more values in."""

    def open(self, own: Values) -> list[Feed]:
        recent = self.link.round - 1
        self._chains = {sender: chain for sender, chain in self._chains.items() if chain.round >= recent}
        self._opened, self._unreadable = set(), set()
        return super().open(own)

    def merged(self, queries: list[bytes] | None) -> tuple[Report, list[list[bytes]]]:
        reports = [report for report in self.reports.values() if report]
        seen = len(self._opened) + len(self._unreadable)
        for summary in (summary for report in reports for summary in report.summaries):
            with suppress(DecodeError):
                for block in blocks.decode(summary, self.kinds.count):
                    self._unpack(block)
        heard = self.kinds.sensors(self.named)
        lacks = any(report.short or report.contributors.sensors - heard for report in reports)
        self.owed = lacks and (queries is None or len(self._opened) + len(self._unreadable) > seen)
        return super().merged(queries)[0]._replace(contributors=NOBODY, stale=False, short=self.owed), []

    def _unpack(self, block: Block) -> None:
        values = None
        with suppress(DecodeError):
            chain = self._chains.setdefault(block.sender, Chain())
            values = chain.unpack(block, self.link.round, self.kinds.count)
        self.named.update(values or {})
        (self._unreadable if values is None else self._opened).add(block.sender)

    def pass_on(self, jobs: Jobs, tag: int, call: Call) -> list[Feed]:
        """No query, plan or exclusion of the station's goes on the air."""
        wants = Wants(sorted(self._opened), sorted(self._unreadable - self._opened))
        queries = [wants.encode()] if call.purpose == Purpose.QUERY else []
        return super().pass_on(jobs, tag, call._replace(queries=queries, plan=None, forget=[]))


class PackedSensor(Sensor):
    __slots__ = ()

    def __init__(self, *installed: Any) -> None:
        super().__init__(*installed)
        self.relay = self.memory.digest = Packer(self.link, self.relay.kinds)


class PackedGateway(SpinesGateway):
    def __init__(self, *installed: Any) -> None:
        super().__init__(*installed)
        self._unpacker = Unpacker(self.link, self.relay.kinds)
        self._unpacker.plan, self.relay = self.relay.plan, self._unpacker

    @staticmethod
    def spines(sensors: int) -> int:
        return 1 + max(0, ceil((sensors - SPINE_SENSORS) / _FURTHER_SPINE_SENSORS))

    def _file(self, queries: list[bytes] | None) -> None:
        super()._file(queries)
        self._short = self._unpacker.owed

    def _answer(self, queries: list[bytes], last: bool) -> Answer:
        return replace(super()._answer(queries, last), branches=0, pass_slots=0, last=False)
