"""A sensor's part in collecting one round: its cargo, from the cells to the fallback."""

from contextlib import suppress
from typing import Final

from oddspan.errors import DecodeError
from oddspan.mesh.collect import cargo as cargoes
from oddspan.mesh.collect.cargo import Cargo
from oddspan.mesh.collect.relay import Relay
from oddspan.mesh.collect.reports import strayed
from oddspan.mesh.collect.values import Kinds
from oddspan.mesh.mac import frames
from oddspan.mesh.mac.link import Link, Message
from oddspan.mesh.routes import Route
from oddspan.protocol.radio import Steps

_PASSED_BITS: Final = 509


class Carrier:
    __slots__ = ("_kinds", "_link", "_passed", "cargo", "own_taker", "relay", "takers")

    def __init__(self, link: Link, kinds: Kinds) -> None:
        self._link, self._kinds, self.relay = link, kinds, Relay(link, kinds)
        self.takers: tuple[int, ...]
        """The neighbours to which it has handed cargo over in this round."""
        self.own_taker: int | None
        """The first of them to take its own value."""
        self.open(Route(), Cargo({}, {}, []))

    def open(self, route: Route, cargo: Cargo) -> None:
        self.cargo, self.takers, self.own_taker, self._passed = cargo, (), None, 0
        self.relay.open(route, cargo)

    def hand_over(self, to: int, slot: int, tries: int) -> Steps[bool]:
        link, load = self._link, self.cargo.first_load()
        message = Cargo(load.values, load.notes, strayed(load.reports, link.node))
        is_first = self.own_taker is None and link.node in self._kinds.sensors(load.values)
        message.proposal, message.trail = self.cargo.proposal if is_first else None, self.cargo.trail
        outgoing = link.prepare(to, frames.CARGO, self._encode(message), [slot], tries)
        if taken := (yield from link.send(outgoing, for_time=True)):
            self.takers, self.own_taker = tuple({*self.takers, to}), to if is_first else self.own_taker
            for sensor in self._kinds.sensors(load.values):
                self._passed |= 1 << sensor % _PASSED_BITS
            self.cargo.remove(load)
        elif not outgoing.starts:
            yield from link.listen(link.node, [slot])
        return taken

    def may_have_carried(self, sensor: int) -> bool:
        """Whether its value was among those that it has handed over in this round."""
        return bool(self._passed >> sensor % _PASSED_BITS & 1)

    def _encode(self, cargo: Cargo) -> bytes:
        return cargoes.encode(cargo, self._link.node, self._kinds.count, self._link.round)

    def keep_notes(self) -> Steps[None]:
        """Of loads that it has acknowledged in a task's cell, too late to pass them on in this round."""
        for sender, kind, body in (yield from self._link.receive(())):
            if kind == frames.CARGO:
                with suppress(DecodeError):
                    self.cargo.notes |= cargoes.decode(
                        body, sender, self._kinds.count, self._link.round
                    ).notes

    def unpack(self, messages: list[Message]) -> bool:
        """Returns whether a call has come."""
        return self.relay.unpack(messages)
