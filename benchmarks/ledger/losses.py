"""Where each lost reading was lost, from what the nodes held when their rounds ended."""

from collections import Counter, defaultdict


class Losses:
    def __init__(self):
        self.fates = {}
        """By round: how many readings met each."""
        self._standing, self._heard, self._awake = (defaultdict(set) for _ in range(3))
        self._held = defaultdict(dict)

    def note_sensor(self, sensor):
        """Its round is over."""
        self._awake[sensor.link.round].add(sensor.link.node)

    def note_collected(self, sensor):
        """It has passed on all that it could."""
        held, carrier, kinds = self._held[sensor.link.round], sensor._carrier, sensor._kinds
        for each in kinds.sensors(carrier.cargo.values):
            held.setdefault(each, f"value stuck, holder {sensor.standing.state.name.lower()}")
        held.update(dict.fromkeys(kinds.sensors(carrier.relay.members.kept), "report never came"))

    def note_gateway(self, gateway):
        """It is about to answer."""
        number, collector = gateway.link.round, gateway.collector
        for report in collector.standing:
            if counted := collector.aggregators.contributors(report.label):
                self._standing[number] |= counted.sensors
        self._heard[number] |= collector.files.heard_in_any() | collector.present

    def close(self, number, lost, exact):
        """`lost` had power for the whole round, and are not in its verdict."""
        standing, heard, awake, held = (
            each.pop(number, ()) for each in (self._standing, self._heard, self._awake, self._held)
        )

        def fate(sensor):
            if not exact:
                return "no verdict"
            if sensor in standing:
                return "counted, then lost by a call"
            if sensor in heard:
                return "heard, but not in the verdict"
            if sensor in held:
                return held[sensor]
            return "value dropped" if sensor in awake else "no clock"

        self.fates[number] = Counter(map(fate, lost))
