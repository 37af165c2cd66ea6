"""Connections between simulated processes, with the guarantees and the timeouts of the real transport.

Between `up` and `down` messages arrive whole, once and in order. A cut holds them back, as TCP does, until
it heals or an end gives the connection up for silence. The two ends learn of that at different times.
"""

from collections import deque

import msgspec

from harness.log.stations import BrokenPromise
from oddspan.net.config import role_of
from oddspan.net.transport import BEAT_S, REDIAL_S, SILENT_BEATS


class End:
    """One process's end of a connection."""

    def __init__(self, owner, peer, now_s):
        self.owner, self.peer = owner, peer
        self.other = None
        self.coming = deque()
        """When each message is due, and its bytes. None closes the connection."""
        self.heard_s = now_s


class Endpoint:
    """Stands in for `transport.Endpoint`."""

    def __init__(self, network, name, handlers):
        self.name, self.handlers = name, handlers
        self.ends = {}
        self.dialling = {}
        """The peers that it keeps a connection to, and when it next tries each."""
        self.paused = False
        self._network = network

    def dial(self, peer):
        self.dialling[peer] = 0.0

    def heeds(self, station, log_id):
        return True

    def is_up(self, peer):
        return peer in self.ends

    def send(self, peer, message):
        self.send_all((peer,), message)

    def send_all(self, peers, message):
        data = msgspec.msgpack.encode(message)
        for peer in peers:
            if end := self.ends.get(peer):
                self._network.carry(end, data)

    def refuse(self, peer, complaint):
        raise BrokenPromise(f"{self.name} refuses an honest peer: {peer} {complaint}")


class Network:
    def __init__(self, clock, random):
        self.endpoints = {}
        self.cuts = set()
        """(sender, receiver) pairs between which nothing passes."""
        self.delay_s = 0.0
        self._clock, self._random = clock, random
        self._busy = {}
        self._beat_s = 0.0

    def attach(self, name, handlers):
        self.endpoints[name] = Endpoint(self, name, handlers)
        return self.endpoints[name]

    def detach(self, name, quietly):
        """The peers of a killed process are told by its kernel. Those of a machine without power are not."""
        endpoint = self.endpoints.pop(name)
        for end in () if quietly else endpoint.ends.values():
            self.carry(end, None)
        endpoint.ends = {}

    def carry(self, end, data):
        delay_s = self.delay_s and self._random.uniform(0, self.delay_s)
        end.other.coming.append((self._clock() + delay_s, data))
        self._busy[end.other] = None

    def deliver(self):
        """Returns whether anything arrived."""
        now_s, arrived = self._clock(), False
        for end in list(self._busy):
            owner, coming = end.owner, end.coming
            if owner.ends.get(end.peer) is not end:
                coming.clear()
            elif not owner.paused and (end.peer, owner.name) not in self.cuts:
                handler = owner.handlers[role_of(end.peer)]
                while coming and coming[0][0] <= now_s:
                    end.heard_s, arrived = now_s, True
                    if (data := coming.popleft()[1]) is None:
                        self._drop(end)
                    else:
                        handler.message(end.peer, msgspec.msgpack.decode(data, type=handler.message_type))
            if not coming:
                del self._busy[end]
        return arrived

    def upkeep(self):
        """Heartbeats, silence and redialling."""
        now_s = self._clock()
        if now_s < self._beat_s:
            return
        self._beat_s = now_s + BEAT_S / 4
        for endpoint in self.endpoints.values():
            for end in list(endpoint.ends.values()):
                far = end.other.owner
                beating = far.ends.get(endpoint.name) is end.other and not far.paused
                if endpoint.paused or (beating and (end.peer, endpoint.name) not in self.cuts):
                    end.heard_s = now_s
                elif now_s - end.heard_s > (SILENT_BEATS + self._random.uniform(-1, 1)) * BEAT_S:
                    self._drop(end)
            for peer, due_s in endpoint.dialling.items():
                if peer not in endpoint.ends and due_s <= now_s and not endpoint.paused:
                    endpoint.dialling[peer] = now_s + self._random.uniform(*REDIAL_S)
                    self._connect(endpoint, self.endpoints.get(peer))

    def _connect(self, near, far):
        if far is None or far.paused or self.cuts & {(near.name, far.name), (far.name, near.name)}:
            return
        if old := far.ends.get(near.name):
            self._drop(old)
        one, two = End(near, far.name, self._clock()), End(far, near.name, self._clock())
        one.other, two.other = two, one
        for end in one, two:
            end.owner.ends[end.peer] = end
            end.owner.handlers[role_of(end.peer)].up(end.peer)

    def _drop(self, end):
        self.carry(end, None)
        end.coming.clear()
        del end.owner.ends[end.peer]
        end.owner.handlers[role_of(end.peer)].down(end.peer)
