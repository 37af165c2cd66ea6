"""Charge and air bytes by purpose.

It stands between firmware and its radio, and prices each step by the ruler. A step's purpose is read from the
generators that asked for it, so neither the firmware nor the simulator does anything for it.
"""

from bisect import bisect_left
from collections import Counter, defaultdict

from oddspan.mesh import radio
from oddspan.mesh.radio import LISTEN_ALL, SAMPLE, SCAN, SEND, TELL

PURPOSES = (
    ("Child.", "own cell"),
    ("Parent.", "children's cells"),
    ("Porter.", "downlink"),
    ("Census.", "census"),
    ("flood", "beacons"),
    ("scan_", "scans"),
    ("Backups.", "backups"),
    ("standing_pass", "standing pass"),
    ("_fall_back", "fallback"),
    ("Collector.listen", "fallback"),
    ("tell_lack", "fallback"),
    ("serve_calls", "calls"),
    ("Collector.", "calls"),
    ("notice", "notices"),
    ("hail", "beacons"),
    ("wake_up", "beacons"),
    ("keep_time", "ticks"),
    ("Upkeep.", "downlink"),
)
"""The first whose name is part of a generator's counts. Any other step is listed by its generators' names."""
_EXCHANGES = "follow", "hand_over"
"""Listening in vain within these is a cost of traffic."""


class Purpose(dict):
    """A chain of generators. Its items are the chains that are one longer."""

    def __init__(self, path=""):
        named = (name for part, name in PURPOSES if part in path)
        self.path, self.busy = path, next(named, "/".join(path.split("/")[2:5]))
        self.idle = self.busy if any(each in path for each in _EXCHANGES) else f"{self.busy}: idle"

    def __missing__(self, name):
        longer = self[name] = Purpose(f"{self.path}/{name}")
        return longer


class Accounts:
    def __init__(self):
        self.charge_uc = defaultdict(lambda: defaultdict(float))
        """By node and purpose."""
        self.air_bytes = Counter()
        self.heard_bytes = Counter()
        """Payload that gateways have received, by purpose."""
        self._purposes, self._asking = Purpose(), {}

    def clear(self):
        for own in self.charge_uc.values():
            own.clear()
        self.air_bytes.clear()
        self.heard_bytes.clear()

    def metered(self, steps, node, is_gateway, on_pause):
        """The same steps. `on_pause` is called before each SAMPLE and TELL."""
        spent, air_bytes, asking, result = self.charge_uc[node], self.air_bytes, self._asking, None
        while True:
            step = steps.send(result)
            kind = step[0]
            if not (SEND <= kind <= SCAN or kind == LISTEN_ALL):
                if kind in (SAMPLE, TELL):
                    on_pause()
                result = yield step
                continue
            purpose, inner = self._purposes, steps
            while inner is not None:
                purpose, inner = purpose[inner.__qualname__], inner.gi_yieldfrom
            if kind == SEND and step[5]:
                asking[node] = step[1]
            result = yield step
            if kind == SEND:
                size = len(step[4])
                spent[purpose.busy] += (
                    radio.SEND_UC + radio.SEND_BYTE_UC * size + radio.AWAIT_ACK_UC * step[5]
                )
                air_bytes[purpose.busy] += radio.FRAME_BYTES + size
            elif kind == SCAN:
                spent[purpose.busy] += radio.SCAN_UC * (result[0] + 1 if result else step[2])
            else:
                if kind == LISTEN_ALL or not result:
                    heard, idle = result or (), len(step[2]) - len(result or ())
                else:
                    heard, idle = [result], bisect_left(step[2], result[0] - step[1] << 4)
                spent[purpose.idle] += radio.IDLE_LISTEN_UC * idle
                for slot, sender, to, payload in heard:
                    spent[purpose.busy] += radio.RECEIVE_UC + radio.RECEIVE_BYTE_UC * len(payload)
                    if to == node and asking.get(sender) == slot:
                        spent[purpose.busy] += radio.SEND_ACK_UC
                        air_bytes[purpose.busy] += radio.ACK_BYTES
                        self.heard_bytes[purpose.busy] += len(payload) * is_gateway
