"""The bodies of the notes that a sensor sends to its gateway. The census has its own."""

import zlib
from collections.abc import Iterable
from typing import NamedTuple

from msgspec import msgpack

from oddspan.detect.bits import Reader, Writer
from oddspan.mesh.routes import (
    Fallback,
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
    is_fresh: bool = False
    """Its parent has only just fallen silent, and will likely be inviting it."""

    def encode(self) -> bytes:
        out = Writer()
        write_schedule(out, self.schedule)
        out.number(self.rounds, 6)
        out.number(self.failures, 3)
        out.flag(self.is_fresh)
        return out.to_bytes()

    @staticmethod
    def decode(body: bytes) -> "SeatTrouble":
        source = Reader(body)
        return SeatTrouble(read_schedule(source), source.number(6), source.number(3), source.flag())


def receipt_for(route: Route, fallback: Fallback | None = None) -> bytes:
    """That for a schedule's route also vouches for the fallback which the sensor holds, whoever sent it.

    The round goes into the checksum, so two fallbacks that one schedule confuses are told apart by the next.
    """
    held = zlib.crc32(msgpack.encode((route.schedule, fallback))) % 251 if fallback else 0
    return bytes([(tag_of(route.schedule) + 101 * route.mended + held) % 256])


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
