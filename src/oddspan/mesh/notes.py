"""The bodies of the notes that a sensor sends to its gateway. The census has its own."""

from collections.abc import Iterable
from typing import NamedTuple

from oddspan.detect.bits import Reader, Writer
from oddspan.mesh.routes import (
    Route,
    ScheduleId,
    SensorCluster,
    read_cluster,
    read_schedule,
    tag_of,
    write_cluster,
    write_schedule,
)


class SeatTrouble(NamedTuple):
    """How its seat serves it. It also shows the gateway a sensor that has missed a schedule."""

    schedule: ScheduleId
    rounds: int
    failures: int

    def encode(self) -> bytes:
        out = Writer()
        write_schedule(out, self.schedule)
        out.number(self.rounds, 6)
        out.number(self.failures, 3)
        return out.to_bytes()

    @staticmethod
    def decode(body: bytes) -> "SeatTrouble":
        source = Reader(body)
        return SeatTrouble(read_schedule(source), source.number(6), source.number(3))


def receipt_for(route: Route) -> bytes:
    return bytes([(tag_of(route.schedule) + 101 * route.mended) % 256])


def encode_neighbours(neighbours: Iterable[int], node: int) -> bytes:
    out = Writer()
    out.rising(set(neighbours), node)
    return out.to_bytes()


def decode_neighbours(body: bytes, node: int) -> list[int]:
    return Reader(body).rising(node)


class ClusterRoster(NamedTuple):
    """What a gateway must know to read an aggregator's labels. It asks, if the schedule is not its own."""

    schedule: ScheduleId
    cluster: SensorCluster

    def encode(self, node: int) -> bytes:
        out = Writer()
        write_schedule(out, self.schedule)
        write_cluster(out, self.cluster, node)
        return out.to_bytes()

    @staticmethod
    def decode(body: bytes, node: int) -> "ClusterRoster":
        source = Reader(body)
        return ClusterRoster(read_schedule(source), read_cluster(source, node))
