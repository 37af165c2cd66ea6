"""A stand-in for the mesh and the conductors, for tests of the stations alone."""

from msgspec import structs

from oddspan.log.calendar import Sightings
from oddspan.log.decision import Decision, refused
from oddspan.log.draft import draft_of
from oddspan.protocol.names import RoundName

SENSORS = 10


def exact(number, covered=SENSORS, decided_slot=0):
    unreached = [(covered, SENSORS)] * (covered < SENSORS)
    return Decision(
        number, "partial" if unreached else "complete", None, decided_slot, covered, unreached, [], []
    )


def named(clock, tick, *after, **options):
    """An exact verdict on a drawn clock. `after` has pairs of a clock and a tick."""
    return structs.replace(exact(tick, **options), clock=clock, after=tuple(map(RoundName._make, after)))


def queued(position, body):
    return structs.replace(draft_of(exact(position)), position=position, body=body)


def sighted(stations, station, name, own_s, peer_s):
    """The round began so long after the log was made, by the station's clock and by its peer's."""
    times_ms = (round(1000 * (stations.identity.start_s + each)) for each in (own_s, peer_s))
    stations.machines[station].replica_node.sight(Sightings(RoundName(*name), *times_ms))


class Rounds:
    """Call it at every step. Each station on duty decides a round halfway through it, or refuses it after."""

    def __init__(self, stations, round_s=1.0):
        self.stations = stations
        self.round_s = round_s
        self.limit = None
        """The number of rounds after which the readings end."""
        self._duties = {}

    @property
    def due(self):
        """How many rounds are past their middle."""
        due = int(self.stations.now_s / self.round_s + 0.5)
        return due if self.limit is None else min(due, self.limit)

    def __call__(self):
        stations = self.stations
        for index, name in enumerate(stations.names):
            duty = stations.duty(name)
            if duty is None:
                self._duties.pop(name, None)
                continue
            term, first = self._duties.get(name, duty)
            for number in range(first if term == duty.term else duty.next_round, self.due):
                passed = stations.now_s >= (number + 1) * self.round_s
                # No two stations or terms make the same bytes, so that a changed round always shows.
                mark = duty.term * len(stations.names) + index
                stations.decide(
                    name, refused(number, f"passed {mark}") if passed else exact(number, SENSORS, mark)
                )
            self._duties[name] = duty.term, max(self.due, first if term == duty.term else duty.next_round)
