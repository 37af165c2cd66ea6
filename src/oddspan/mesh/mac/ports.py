"""A set of a node's neighbours, as a bit for each one's port. In a dense mesh several share a bit."""

from oddspan.detect.bits import Reader, Writer
from oddspan.mesh.timeline import MOST_PORTS


def port_bit(port: int) -> int:
    return 1 << port % MOST_PORTS


def write_ports(out: Writer, bits: int) -> None:
    out.flag(bits > 0)
    if bits:
        out.fixed(bits, MOST_PORTS)


def read_ports(source: Reader) -> int:
    return source.fixed(MOST_PORTS) if source.flag() else 0
