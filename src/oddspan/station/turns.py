"""A station in lockstep: a Conductor that is fed in an order which no wall clock can change.

Each gateway has a queue. The Conductor gets nothing until every gateway that it awaits has something queued
for the round, or has run past the round's end; then it gets one item from each, by slot. A gateway that is
out counts as down for the rest of that round only, so its return needs no place in this order.

The Conductor speaks `EXCHANGE_SLOTS` after the last of those items. None can be older than its gateway's
clock, so the latest clock among the awaited bounds the next word from below. That bound is the grant: waiting
gateways may run up to it, which lets their hosts' neighbours move the awaited clocks on.
"""

from collections import deque
from collections.abc import Iterable

from oddspan.log.decision import Decision
from oddspan.protocol.hostlink import Outage
from oddspan.protocol.messages import Words
from oddspan.protocol.radio import EXCHANGE_SLOTS
from oddspan.protocol.wire import Answer
from oddspan.station.succession import Succession


class Turns:
    def __init__(self, conductor: Succession, gateways: int, round_slots: int) -> None:
        self.grant = 0
        self._conductor = conductor
        self._round_slots = round_slots
        self._queues: list[deque[tuple[int, Answer | Outage]]] = [deque() for _ in range(gateways)]
        self._clocks = [0] * gateways
        self._down = set(range(gateways))
        self._spoke = 0
        conductor.lead(1, 0)
        self._open(0)

    def put(self, *messages: Answer | Outage) -> None:
        for message in sorted(messages, key=self._slot_of):
            self._queues[message.gateway].append((self._slot_of(message), message))

    def _slot_of(self, message: Answer | Outage) -> int:
        if isinstance(message, Outage):
            return message.slot
        return message.round * self._round_slots + min(message.slot, self._round_slots - 1)

    def reach(self, gateways: Iterable[int], slot: int) -> None:
        """These gateways will say nothing before this slot, beyond what has been `put`."""
        for gateway in gateways:
            self._clocks[gateway] = slot

    def drain(self) -> tuple[Words, list[Decision]]:
        words: Words = []
        decisions: list[Decision] = []
        while True:
            said, decided = self._conductor.drain()
            words += said
            decisions += decided
            self._spoke = max([self._spoke, *(slot for _, slot, _ in said)])
            if decided:
                self._open(decided[-1].round + 1)
            if not self._feed():
                return words, decisions

    def _open(self, round: int) -> None:
        self._round = round
        for gateway in sorted(self._down):
            self._conductor.gateway_up(gateway)
        self._down.clear()

    def _feed(self) -> bool:
        start, end = self._round * self._round_slots, (self._round + 1) * self._round_slots
        awaited = self._conductor.awaited()
        ready, latest = [], max(start, self._spoke)
        for gateway in awaited:
            queue = self._queues[gateway]
            while queue and queue[0][0] < start:
                queue.popleft()
            slot = min(queue[0][0] if queue else self._clocks[gateway], end)
            latest = max(latest, slot)
            if queue or slot == end:
                ready.append((slot, gateway))
        if len(ready) < len(awaited):
            self.grant = max(self.grant, latest + EXCHANGE_SLOTS)
            return False
        for slot, gateway in sorted(ready):
            message = self._queues[gateway].popleft()[1] if slot < end else None
            if isinstance(message, Answer):
                self._conductor.receive(message)
            else:
                self._down.add(gateway)
                self._conductor.gateway_down(gateway, max(slot, self._spoke))
        if not awaited:
            self._conductor.tick(end)
        return True
