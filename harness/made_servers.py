"""Servers and loggers that send nested JSON, drawn from a seed. Each needs a declaration."""

import json

from harness.made_loggers import CLOCKS

FORMS = "chirpstack", "things-stack", "csijson", "senml", "values", "metrics"
FILLER = 333.333
"""What a gauge sends with a bad quality, or for another quantity. It must never be judged."""


def chirpstack(name, stamp, decoded, **more):
    """Its gateway has GPS, so the server's own time must not count."""
    device = {"deviceName": name, "devEui": "00aa00bb00cc0001", "tags": {}}
    radio = [{"gatewayId": "00aa", "nsTime": "2031-01-01T00:00:00+00:00", "timeSinceGpsEpoch": "1489996818s"}]
    own = {"fCnt": 7, "fPort": 2, "data": "AAAA", "object": decoded} if decoded else {"batteryLevel": 71.5}
    return {"time": stamp, "deviceInfo": device, "rxInfo": radio} | own | more


def things_stack(name, stamp, decoded, **more):
    radio = [{"timestamp": 1840221300, "time": "2031-01-01T00:00:00Z"}]
    uplink = {"f_port": 2, "decoded_payload": decoded, "rx_metadata": radio, "received_at": stamp}
    own = {"uplink_message": uplink} if decoded else {"join_accept": {"received_at": stamp}}
    return {"end_device_ids": {"device_id": name.lower()}, "received_at": "2031-01-01T00:00:00Z"} | own | more


def csijson(station, stamp, values):
    fields = [{"name": name, "units": "Volts" if name == "Batt" else "microstrain"} for name in values]
    head = {"environment": {"station_name": station, "serial_no": "1001"}, "fields": fields}
    return {"head": head, "data": [{"time": stamp, "no": 1, "vals": [*values.values()]}]}


class JsonLogger:
    """Its messages wait in `queue`, as at a broker. With a `folder`, it writes one on each line of a file."""

    source = None
    has_record = True

    def __init__(self, draw, name, sensors, queue, folder):
        self._draw, self.name, self.sensors, self._queue = draw, name, sensors, queue
        self._form, self._path = draw.choice(FORMS), folder and folder / f"{name}.jsonl"

    def __repr__(self):
        return f"{self.name} {self._form} {self._path}"

    def declaration(self):
        renamed = {f"{self.name}:{n}": each for n, each in enumerate(self.sensors)}
        own = {
            "csijson": {"sensors": {f"S({n})": x for n, x in enumerate(self.sensors)}, "ignore": ["Batt"]},
            "senml": {"sensors": renamed},
            "values": {"records": "values", "time_column": "t", "sensor_column": "id", "value_column": "v"}
            | {"only": {"q": True}},
            "metrics": {"records": "metrics || @", "time_column": "timestamp", "only": {"name": "strain"}}
            | {
                "sensor_column": "tags.sensor",
                "value_column": "fields.ue || fields.v",
                "ignore": "tags.host",
            },
        }.get(self._form, {"value_column": "strain", "ignore": ["battery"]})
        place = {"paths": str(self._path)} if self._path else {"topic": f"mqtt://broker/{self.name}/#"}
        form = "json" if self._form in ("values", "metrics") else self._form
        return place | own | {"format": form, "time_zone": "Europe/Berlin"}

    def lines(self, at, values, **more):
        values = {name: None if each == "ERR" else each for name, each in values.items()}
        return [*map(json.dumps, self._messages(at, values, more))]

    def _messages(self, at, values, more):
        stamp, first = CLOCKS["utc"](at), self.sensors[0]
        if self._form in ("chirpstack", "things-stack"):
            message = chirpstack if self._form == "chirpstack" else things_stack
            own = [message(x, stamp, {"strain": value, "battery": 3.6} | more) for x, value in values.items()]
            simulated = [things_stack(first, stamp, {"strain": FILLER}, simulated=True)]
            return [message(first, stamp, None), *own, *simulated * (self._form == "things-stack")]
        if self._form == "csijson":
            cells = {f"S({n})": "NAN" if x is None else x for n, x in enumerate(values.values())}
            return [csijson(self.name, CLOCKS["local"](at), {"Batt": 12.6} | cells | more)]
        if self._form == "senml":
            pack = [{"n": str(n), "t": 5, "v": x} | more for n, x in enumerate(values.values())]
            return [[{"bn": f"{self.name}:", "bt": at - 5, "n": "door", "vb": False}, *pack]]
        if self._form == "values":
            rows = [*((x, value, True) for x, value in values.items()), (first, FILLER, False)]
            return [{"values": [{"id": x, "v": v, "q": q, "t": 1000 * int(at)} | more for x, v, q in rows]}]
        rows = [*((x, value, "strain") for x, value in values.items()), (first, FILLER, "battery")]
        metrics = [
            {"name": kind, "tags": {"sensor": x, "host": "a"}, "timestamp": int(at)}
            | {"fields": {self._draw.choice(["ue", "v"]): value}}
            | more
            for x, value, kind in rows
            if value is not None
        ]
        return self._draw.choice([metrics, [{"metrics": metrics}]])

    def unfit(self, at, values):
        """A key that nobody has declared, or a message that was cut."""
        return self._draw.choice(
            [self.lines(at, values, doubt="high"), [self.lines(at, values)[0][:-9]]]
        ), True

    def deliver(self, lines, bench, whole):
        if self._path:
            with self._path.open("a") as file:
                file.writelines(f"{each}\n" for each in lines)
        else:
            self._queue += [(f"{self.name}/up", each) for each in lines]

    def rotate(self, bench):
        pass
