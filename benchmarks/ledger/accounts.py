"""Charge and air bytes by purpose.

It stands between firmware and its radio, and prices each step by the ruler. A step's purpose is read from the
generators that asked for it, so neither the firmware nor the simulator does anything for it. One step may
listen for several duties, so each slot is booked to the duty that owns it.
"""

from bisect import bisect_left
from collections import Counter, defaultdict

from oddspan.mesh.mac import frames
from oddspan.mesh.timetable import MOST_SWEEPS
from oddspan.protocol import radio
from oddspan.protocol.radio import LISTEN_ALL, SAMPLE, SCAN, SEND, TELL

PURPOSES = (
    ("Child.", "own cell"),
    ("Parent.", "children's cells"),
    ("Forwarder.", "downlink"),
    ("Census.", "census"),
    ("flood", "beacons"),
    ("scan_", "scans"),
    ("Backups.", "backups"),
    ("standing_pass", "standing pass"),
    ("await_early_call", "calls"),
    ("_fall_back", "fallback"),
    ("Collector.listen", "fallback"),
    ("tell_lack", "fallback"),
    ("serve_calls", "calls"),
    ("Collector.", "calls"),
    ("notice", "notices"),
    ("invite", "beacons"),
    ("wake_up", "beacons"),
    ("keep_time", "ticks"),
    ("Upkeep.", "downlink"),
)
"""The first whose name is part of a generator's counts. Any other step is listed by its generators' names."""
_TASKS = {"Envelopes": "detours", "Offers": "calls", "Forwarder": "downlink"}
_KINDS = {frames.DETOUR: "detours", frames.CALL: "calls", frames.PARCEL: "downlink"}
_EXCHANGES = "Link.follow", "Link.start", "hand_over"
"""Listening in vain within these is a cost of traffic."""


class Purpose(dict):
    """A chain of generators. Its items are the chains that are one longer."""

    def __init__(self, path=""):
        named = (name for part, name in PURPOSES if part in path)
        self.path, self.busy = path, next(named, "/".join(path.split("/")[2:5]))
        self.in_exchange = any(each in path for each in _EXCHANGES)

    def __missing__(self, name):
        longer = self[name] = Purpose(f"{self.path}/{name}")
        return longer


def _idle_purposes(firmware, phase, slots, own):
    """`own` are the phase's slots, if it also listens for tasks."""
    link = firmware.link
    for slot in slots:
        name = phase
        if own is not None and slot not in own:
            tasks = (type(each).__name__ for each in link.tasks if slot in each.cells)
            name = next((_TASKS.get(each, each) for each in tasks), phase)
        if name == "fallback":
            rank, sweeps = firmware.held.fallback.rank, firmware.held.route.sweeps
            if slot not in link.timetable.fallback_cells(rank, sweeps):
                name += ", warned" if slot in link.timetable.fallback_cells(rank, MOST_SWEEPS) else ", busy"
        yield f"{name}: idle"


def _purpose_of(payload, phase, last):
    """Of a frame with a destination. Only a message's first fragment shows its kind."""
    kind = payload[0] & frames.KIND if len(payload) > 1 else None
    if kind == frames.CONFIRMATION or (kind == frames.FRAGMENT and payload[1]):
        return last
    return _KINDS.get(payload[3] if kind == frames.FRAGMENT else kind, phase)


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

    def metered(self, steps, node, is_gateway, on_pause, firmware=None):
        """The same steps. `on_pause` is called before each SAMPLE and TELL.

        With a mesh's `firmware`, its tasks are told from the phases in which they fall.
        """
        spent, air_bytes, asking, result = self.charge_uc[node], self.air_bytes, self._asking, None
        busy = ""
        while True:
            step = steps.send(result)
            kind = step[0]
            if not (SEND <= kind <= SCAN or kind == LISTEN_ALL):
                if kind in (SAMPLE, TELL):
                    on_pause()
                result = yield step
                continue
            purpose, inner, own = self._purposes, steps, None
            while inner is not None:
                if inner.__qualname__ == "Link._exchange":
                    own = inner.gi_frame.f_locals["slots"]
                purpose, inner = purpose[inner.__qualname__], inner.gi_yieldfrom
            if kind == SEND and step[5]:
                asking[node] = step[1]
            result = yield step
            if firmware and kind == SEND and step[3] != radio.BROADCAST:
                busy = _purpose_of(step[4], purpose.busy, busy)
            elif firmware and kind == radio.LISTEN and result and result[2] == node:
                busy = _purpose_of(result[3], purpose.busy, busy)
            elif not (firmware and purpose.in_exchange):
                busy = purpose.busy
            if kind == SEND:
                size = len(step[4])
                spent[busy] += radio.SEND_UC + radio.SEND_BYTE_UC * size + radio.AWAIT_ACK_UC * step[5]
                air_bytes[busy] += radio.FRAME_BYTES + size
            elif kind == SCAN:
                spent[busy] += radio.SCAN_UC * (result[0] + 1 if result else step[2])
            else:
                if kind == LISTEN_ALL or not result:
                    heard, idle = result or (), len(step[2]) - len(result or ())
                else:
                    heard, idle = [result], bisect_left(step[2], result[0] - step[1] << 4)
                if purpose.in_exchange:
                    spent[busy] += radio.IDLE_LISTEN_UC * idle
                elif firmware and not is_gateway and (own is not None or purpose.busy == "fallback"):
                    slots = [(cell >> 4) + step[1] - firmware.link.base for cell in step[2][:idle]]
                    for name in _idle_purposes(firmware, purpose.busy, slots, own):
                        spent[name] += radio.IDLE_LISTEN_UC
                else:
                    spent[f"{purpose.busy}: idle"] += radio.IDLE_LISTEN_UC * idle
                for slot, sender, to, payload in heard:
                    spent[busy] += radio.RECEIVE_UC + radio.RECEIVE_BYTE_UC * len(payload)
                    if to == node and asking.get(sender) == slot:
                        spent[busy] += radio.SEND_ACK_UC
                        air_bytes[busy] += radio.ACK_BYTES
                        self.heard_bytes[busy] += len(payload) * is_gateway
