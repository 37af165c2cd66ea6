"""The detector's sensor and gateway, with blocks where the summaries would be.

An aggregator sends its own block and its children's. The gateway opens them into named values, from which it
answers every query. It asks the mesh again only for blocks that it lacks or cannot open.
"""

from contextlib import suppress
from typing import Any, Final, NamedTuple

from msgspec.structs import replace

from oddspan.detect.bits import Reader, Writer
from oddspan.errors import DecodeError
from oddspan.mesh.baselines.packed import blocks
from oddspan.mesh.baselines.packed.blocks import Block, Chain
from oddspan.mesh.collect.digest import Digest, Summaries
from oddspan.mesh.collect.values import Kinds, Values
from oddspan.mesh.gateway.contributions import Contributions, Contributors
from oddspan.mesh.gateway.gateway import Gateway
from oddspan.mesh.mac.link import Link
from oddspan.mesh.memory import POOL_BYTES
from oddspan.mesh.sensor import Sensor
from oddspan.protocol.radio import TELL, WAIT, Steps
from oddspan.protocol.wire import Finish

VALUE_BYTES: Final = 0.75
"""In a block that rests on the last round's."""
MOST_BLOCK_BYTES: Final = POOL_BYTES * 3 // 4
"""Of one report. Blocks beyond this wait for the gateway to ask again, as its parent has no room for them."""
_MOST_HALVINGS: Final = 4
_WANTS: Final = b"\0"
"""No query of the stations' begins so."""


class Wants(NamedTuple):
    """The gateway's query. An aggregator that is in neither list sends its block again as it is."""

    opened: list[int]
    unreadable: list[int]
    halvings: int = 0
    """Of the room in a report."""

    def encode(self) -> bytes:
        out = Writer()
        out.rising(self.opened)
        out.rising(self.unreadable)
        out.number(self.halvings)
        return _WANTS + out.to_bytes()

    @staticmethod
    def decode(query: bytes) -> "Wants":
        """The installer's plan, which stands for good, wants everything."""
        if not query.startswith(_WANTS):
            return Wants([], [])
        source = Reader(query[1:])
        return Wants(source.rising(), source.rising(), source.number())


class Packer(Digest):
    __slots__ = ("_block", "_chain", "_link")
    builds_on_earlier = False

    def __init__(self, link: Link, kinds: Kinds) -> None:
        super().__init__(kinds)
        self._link, self._chain = link, Chain()
        self._block = Block(link.node, 0, None, [], b"")

    def summaries(self, kept: Values, queries: list[bytes], parts: list[Summaries]) -> Summaries:
        if not queries:
            return ()
        wants, node, kinds = Wants.decode(queries[0]), self._link.node, self.kinds.count
        afresh = node in wants.unreadable
        if self._chain.round != self._link.round or (afresh and self._block.base is not None):
            self._block = self._chain.pack(node, self._link.round, kept, kinds, afresh)
        sent = [block for part in parts for block in blocks.decode(part[0], kinds)]
        sent += [self._block] * (node not in wants.opened)
        room = MOST_BLOCK_BYTES >> wants.halvings
        while len(summary := blocks.encode(sent, kinds)) > room and len(sent) > 1:
            del sent[0]
        return (summary,)


class References:
    """What a gateway keeps from round to round."""

    def __init__(self) -> None:
        self.chains: dict[int, Chain] = {}
        self.sought: set[int] = set()
        """Those that it has asked for fresh blocks in this round."""
        self.halvings = 0
        """Fresh blocks that are too long to come in time would be asked for in vain for ever. So each round
        that restores no reference halves the reports of the next one's calls."""

    def turn(self, number: int) -> None:
        self.chains = {sender: chain for sender, chain in self.chains.items() if chain.round >= number - 1}
        in_vain = self.sought.isdisjoint(self.chains)
        self.halvings = min(_MOST_HALVINGS, self.halvings + in_vain) if self.sought else 0
        self.sought = set()


class Unpacker(Contributions):
    """To the rest of the gateway, every value seems to have come by name."""

    verdict_calls = 0

    def __init__(self, link: Link, kinds: Kinds, references: References) -> None:
        super().__init__(kinds)
        self._number, self._references = link.round, references
        references.turn(link.round)
        self._values: Values = {}
        self._opened: set[int] = set()
        self._unreadable: set[int] = set()

    def values(self) -> Values:
        return self._values | self.named

    def on_air(self, queries: list[bytes]) -> list[bytes]:
        references, unreadable = self._references, self._unreadable - self._opened
        references.sought |= unreadable
        return [Wants(sorted(self._opened), sorted(unreadable), references.halvings).encode()]

    def add(self, contributors: Contributors, queries: list[bytes], parts: list[list[bytes]]) -> None:
        for summary in (summary for part in parts for summary in part):
            for block in blocks.decode(summary, self._kinds.count):
                if block.sender not in self._opened:
                    self._unpack(block)

    def _unpack(self, block: Block) -> None:
        values = None
        with suppress(DecodeError):
            chain = self._references.chains.setdefault(block.sender, Chain())
            values = chain.unpack(block, self._number, self._kinds.count)
        self._values.update(values or {})
        (self._unreadable if values is None else self._opened).add(block.sender)


class PackedSensor(Sensor):
    __slots__ = ()

    def __init__(self, *installed: Any) -> None:
        super().__init__(*installed)
        self.link.bulky = True
        self._carrier.relay.members.digest = Packer(self.link, self._kinds)


class PackedGateway(Gateway):
    def __init__(self, *installed: Any) -> None:
        super().__init__(*installed)
        self.link.bulky = True
        references = References()
        self.collector.new_files = lambda kinds: Unpacker(self.link, kinds, references)

    def run(self, slot: int | None) -> Steps[None]:
        """The stations are told that every query is free, and none of their plans goes on the air."""
        steps = super().run(slot)
        result: Any = None
        while True:
            step: Any = steps.send(result)
            if step[0] == TELL:
                step = *step[:2], replace(step[2], branches=0, pass_slots=0, last=False, room_bytes=0)
            result = yield step
            if step[0] == WAIT and isinstance(result[1], Finish):
                result = result[0], replace(result[1], plan=b"")
