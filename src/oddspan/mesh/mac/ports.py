"""A set of a node's neighbours, as a bit for each one's port. In a dense mesh several share a bit."""

from typing import Final

from oddspan.detect.bits import Reader, Writer
from oddspan.mesh.timeline import MOST_PORTS

_PORT_BITS: Final = MOST_PORTS.bit_length()


def port_bit(port: int) -> int:
    return 1 << port % MOST_PORTS


def ports_of(bits: int) -> list[int]:
    return [port for port in range(MOST_PORTS) if bits >> port & 1]


def write_ports(out: Writer, bits: int) -> None:
    out.number(bits.bit_count())
    for port in ports_of(bits):
        out.fixed(port, _PORT_BITS)


def read_ports(source: Reader) -> int:
    return sum({port_bit(source.fixed(_PORT_BITS)) for _ in range(source.number())})
