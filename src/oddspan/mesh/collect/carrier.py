"""A sensor's part in collecting one round: its cargo, from the cells to the fallback."""

from oddspan.mesh.collect import cargo as cargoes
from oddspan.mesh.collect.cargo import Cargo
from oddspan.mesh.collect.relay import Relay
from oddspan.mesh.collect.reports import strayed
from oddspan.mesh.collect.values import Kinds
from oddspan.mesh.mac import frames
from oddspan.mesh.mac.link import Link, Message
from oddspan.mesh.radio import Steps
from oddspan.mesh.routes import Route


class Carrier:
    __slots__ = ("_kinds", "_link", "cargo", "relay")

    def __init__(self, link: Link, kinds: Kinds) -> None:
        self._link, self._kinds, self.relay = link, kinds, Relay(link, kinds)
        self.open(Route(), Cargo({}, {}, []))

    def open(self, route: Route, cargo: Cargo) -> None:
        self.cargo = cargo
        self.relay.open(route, cargo)

    def hand_over(self, to: int, slot: int, tries: int, seat: int = 0) -> Steps[bool]:
        """`seat` is as in a cargo."""
        link, load = self._link, self.cargo.first_load()
        message = Cargo(load.values, load.notes, strayed(load.reports, link.node))
        message.seat = seat
        outgoing = link.prepare(to, frames.CARGO, self._encode(message), [slot], tries)
        if taken := (yield from link.send(outgoing, for_time=True)):
            self.cargo.remove(load)
        elif not outgoing.starts:
            yield from link.listen(link.node, [slot])
        return taken

    def _encode(self, cargo: Cargo) -> bytes:
        return cargoes.encode(cargo, self._link.node, self._kinds.count, self._link.round)

    def unpack(self, messages: list[Message]) -> bool:
        """Returns whether a call has come."""
        return self.relay.unpack(messages)
